# A worker's queue outlasted its overload

**Found by** our own runs, with eight times as many agents as the workers could serve.

**How it showed.** Calls were slow for 17 s after the extra agents had sent their last.

**Cause.** Agents that wait for their answers never outrun a queue, so it passed for a burst, and was left at 18 s of work.

**Fix.** The queue is [kept short](../one-wait.md#a-fleet-that-is-too-large) while it and the rollouts that were turned back would not fit together.

**Test.** In `front/test_scheduler.py`, `test_the_overload_of_a_fleet_that_is_too_large_ends_with_it` and `test_a_fleet_that_fits_again_is_no_longer_refused`.
