# A crash loop hid transcripts

**Found by** an outside tester, a model.

**How it showed.** After 272 restores of one checkpoint, an export of released rollouts was short, and said nothing.

**Cause.** The run kept the bases of its last 272 timelines, and took a missing one for an undone ending.

**Fix.** It keeps none for a timeline that can have no checkpoint, and 1,024 of the others. Past that, a reading fails and says why.

**Test.** `tests/archives/test_released.py`: `test_restores_with_no_commit_between_push_no_moment_out` and the next.
