# Snapshot functions that are not async make every save fail

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With 40 agents whose snapshots blocked for 1 s each, every save outlasted its pause, and no rollout was kept.

**Cause.** They ran in turn on the agents' loop, where their limit could not fire.

**Fix.** Once they have used up a pause's 20 s, the rest are not called and that checkpoint is aborted. This save then rolls: the async snapshots together, and the others one at a time. Later saves do so too while the times
of the last such roll, for the number of agents that there are now, would not fit.

**Cost.** The first such save wastes a pause of 20 s. Each takes as long as its snapshots do in all, which `async` functions avoid.

**What failed.** Running them together in threads, with the agents stopped, saved all 40 in 3 s. But a tester's functions that were not thread-safe then saved
another agent's state, for 29 of 32 agents and with no error.

At first only functions that returned were counted, and only in a pause. A tester's that blocked and then raised still had every save refused, and with `snapshots_at_once=8`,
snapshots of 10 s kept a hold's answer waiting until the roll was aborted. Now every call counts, and a roll goes one by one once as many in a row as it takes at a time block for 20 s.
At first that lasted until the job restarted, and held for async snapshots too. After one had blocked for 21 s, a tester's saves went from 3 s to 61 s for good. Now that save takes 25 s, and the next 3 s.
A lambda that gives an awaitable is taken alone in such a roll if it has yet to be called for its task.

**Test.** `tests/trainers/test_saving.py`, `test_plain_snapshots_that_outlast_a_pause_are_saved_in_a_roll`, `test_plain_snapshots_that_keep_others_waiting_are_taken_one_by_one`,
`test_plain_snapshots_that_stay_slow_waste_only_one_pause` and `test_a_plain_snapshot_that_blocks_leaves_the_async_ones_together_and_later_saves_as_they_were`.
