# A server that is still loading is never checked

**Found by** a model listing known bugs.

**How it showed.** One that did not answer within 2 s of a start passed, and then got calls for good.

**Cause.** The checks ran only at a start and at a change of servers.

**Fix.** The watcher runs them when a server first answers, and again after it has been away. One that fails is `failing`, and gets no calls.

**Test.** `tests/engines/test_server_versions.py`, `test_a_server_that_was_still_loading_is_checked_once_it_answers`.
