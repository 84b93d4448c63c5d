# Snapshot functions that are not async make every save fail

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With 40 agents whose snapshots blocked for 1 s each, every save outlasted its pause, and no rollout was kept.

**Cause.** They ran in turn on the agents' loop, where their limit could not fire.

**Fix.** Once they have taken 2 s in all, they run together in threads, while the loop waits. That save then took 3 s and kept all 40. A second try runs on the loop, for a
function that needs its thread. Threads beside running agents would have been simpler, but a function could then see an agent half way through a change.

**Cost.** Such functions now run beside one another. The agents stand still for as long as the slowest takes, up to 20 s.

**Test.** `tests/trainers/test_saving.py`, `test_plain_snapshots_that_block_run_together_and_no_agent_runs_meanwhile` and the one after it.
