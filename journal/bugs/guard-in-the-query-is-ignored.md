# A guard in the query of a `POST` is ignored

**Found by** a model testing bad input from outside.

**How it showed** `restore?from_timeline=1` sent twice restored twice, and `commit?epoch=999` committed.

**Cause** Most routes read only the body.

**Fix** Every route with a body takes `timeline` from its query and refuses any other field there. A guard that is given twice with two values is
refused too.

**Cost** None.

**Test** `tests/cluster/test_stale_requests.py`, `test_a_guard_in_the_query_is_not_ignored`.
