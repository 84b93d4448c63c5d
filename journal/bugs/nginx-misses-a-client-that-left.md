# The nginx example commits calls whose clients left

**Found by** a model testing the clients from outside.

**How it showed.** Of 20 clients that sent a long history and closed at once, 13 to 18 had `held` rows.

**Cause.** While nginx passes a body on as it comes, it does not notice a close that arrived before it had read all of it.

**Fix.** The example buffers each request, in memory.

**Cost.** nginx holds each open call's body in memory.

**Test.** `tests/races/test_proxies.py`, `test_a_client_that_closes_as_soon_as_it_has_sent_a_long_history_is_left_out`.
