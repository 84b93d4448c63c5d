# A load of another run's checkpoint ends this run's count for good

**Found by** an outside tester, a model, on real clusters. It came from the fix that lets no outage of an archive lose its pins. **Not fixed.**

**How it shows.** A run with a count and no pin loads one checkpoint from another run's archive, which has pinned `step-`, and deletes it again. No count then removes the run's own `step-` checkpoints. Nothing is lost.

**Cause.** A load takes every pin of its archive, since that may be away by the restore. No pin can be dropped.

**A fix to try.** Keep those pins with the loaded checkpoint, and make them the run's only as it is restored. Taking just the prefixes that cover its name would not help a run that uses the same prefix.

**Test.** `tests/archives/test_pins_of_others.py`, `test_a_load_that_is_deleted_again_leaves_none_of_the_other_runs_pins`, is expected to fail.
