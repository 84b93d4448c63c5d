# An old abandoned try absorbs a keyless retry, so the try that was given up becomes a row

**Found by** a model checking a record of clients' requests, and by the simulator, whose oracle then excused it.

**How it showed.** A loop around the SDK began again from the count 0. In a pause it gave that try up with the socket open, and retried. The retry
replaced the first round's abandoned call, so the try that had been given up was held and committed. The retry also generated afresh where it could
have adopted.

**Cause.** Among tries with the same count, an abandoned one always came first.

**Fix.** An abandoned call is *outdated* once a new keyless equal call has arrived, and then comes after one that is open and unsent. The oracle's
excuse is gone.

**Cost.** If the two are different clients', the second gets a 503 and tries again.

**Test.** `tests/core/test_repeats.py`, `test_a_retry_takes_an_open_try_before_one_that_was_abandoned_before_that_began`.
