# An async `follow` gives the same rollouts again

**Found by** a model testing the clients from outside.

**How it showed** A trainer kept one feed, and took each batch with `async for` and `break`. It got the same two rollouts three times.

**Cause** Each loop began from the first cursor. Every async listing did so too.

**Fix** The feed keeps the cursor of the last rollout that it gave. One shared iterator was the other way, but a timeout or the end of an event loop closes that, and the next loop would end in silence. A listing has no cursor, so one that was left midway refuses a second loop.

**Cost** Each new loop reads again what the last had read ahead.

**Test** `tests/cluster/test_following.py`, `test_each_loop_over_an_async_feed_goes_on_from_the_last`; `tests/client/test_client.py`, `test_a_listing_that_was_left_midway_does_not_begin_again`.
