# Background work does not yield to the calls that a pause lets go on

**Found by** reading, after [a run of 100,000](../hundred-thousand.md#an-eighth-run) in which shards gave `ledger_busy` all through its pauses, beside a save and 48 refills.

**Cause.** Saves, compaction and new copies [booked nothing in a pause](../load-goes-where-there-is-room.md), which was taken to have no calls. With `each`, that run served 10,000 calls a second in its pauses, and was in one for most of the time without its rack.

**Fix.** The exception is gone. A shard has calls if one has arrived in the last 2 s, so a pause in which every agent waits still leaves background work its full speed.
How much of that run's trouble this caused is not known: it was not run again.

**Test.** `sim/test_budget.py`, `test_saves_yield_to_the_calls_that_a_pause_has_let_go_on`.
