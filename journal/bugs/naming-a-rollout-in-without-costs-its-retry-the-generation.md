# Naming a rollout in `without` costs its retry the generation

**Found by** the simulator's seed 1092000735. It has not been shown on real processes.

**How it showed.** A snapshot dropped a held call's connection, and the roll's commit named that rollout in `without`. The retry was generated afresh, where it should have adopted the first try's generation.

**Cause.** A shard lets a call leave an orphan only if the roll has held its rollout. Excluding a rollout erases its hold and its cut, so a worker that reported the dropped call after the exclusion, and before the seal, was told to discard it.

**Fix.** Before the exclusion, the shard marks the open calls that the hold met, as it does when a hold lapses.

**Cost.** One small fact for each such call. No format changed.

**What failed.** Nothing.

**Test.** `tests/core/test_adoption.py`, `test_a_rollout_that_is_named_in_without_keeps_the_orphan_of_its_hold`.
