# A second release replaced a transcript that stood

**Found by** an outside tester, a model.

**How it showed.** A trainer went back a checkpoint, released a rollout again, and returned. The transcript was gone.

**Cause.** The second release replaced the first one's file, and stood only in its own timeline.

**Fix.** Each timeline's releases have their own folders, and none replaces another's.

**Test.** `tests/archives/test_released.py`: `test_a_second_release_after_a_restore_leaves_the_first_one_s_transcript`.
