# Refusals took all of a starved worker's time

**Found by** our own runs, with agents that retry as rollbook's clients do.

**How it showed.** A worker with 5% of a core served a tenth of the calls that it could, and refused 800 requests a second.

**Cause.** Those clients try again within a second, whatever `Retry-After` says. A worker reads every ready socket in each turn, so its refusals went before all else.

**Fix.** A retry that comes early [waits for its refusal](../one-wait.md#clients-that-retry-at-once), for up to 8 s.

**Test.** In `front/test_scheduler.py`, `test_agents_that_retry_at_once_leave_a_worker_over_half_of_its_calls` and `test_a_late_refusal_keeps_its_place_on_its_connection`.
