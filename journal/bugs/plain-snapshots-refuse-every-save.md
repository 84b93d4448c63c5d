# Snapshot functions that are not async make every save fail

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With 40 agents whose snapshots blocked for 1 s each, every save outlasted its pause, and no rollout was kept.

**Cause.** They ran in turn on the agents' loop, where their limit could not fire.

**Fix.** Once they have used up a pause's 20 s, the rest are not called and that checkpoint is aborted. This save and all later ones then roll, one snapshot at a time.

**Cost.** The first such save wastes a pause of 20 s. Each takes as long as its snapshots do in all, which `async` functions avoid.

**What failed.** Running them together in threads, with the agents stopped, saved all 40 in 3 s. But a tester's functions that were not thread-safe then saved
another agent's state, for 29 of 32 agents and with no error.

At first only functions that returned were counted, and only in a pause. A tester's that blocked and then raised still had every save refused, and with `snapshots_at_once=8`,
snapshots of 10 s kept a hold's answer waiting until the roll was aborted. Now every call counts, and a roll goes one by one once as many in a row as it takes at a time block for 20 s.
That lasts until the job restarts, even if only one snapshot ever blocked so long: a tester's later saves went from 3 s to 61 s.

**Test.** `tests/trainers/test_saving.py`, `test_plain_snapshots_that_outlast_a_pause_are_saved_in_a_roll` and `test_plain_snapshots_that_keep_others_waiting_are_taken_one_by_one`.
