# `publish` got 401 from a server whose URL has a login

**Found by** an outside tester, a model.

**How it showed.** No `key` helped.

**Cause.** The cluster's listing hides logins, and `key` was sent only as a bearer token.

**Fix.** A server that asks for Basic authentication gets `key` as `USER:PASSWORD`.

**Test.** `tests/trainers/test_guards.py`, `test_publish_takes_a_login_as_its_key`.
