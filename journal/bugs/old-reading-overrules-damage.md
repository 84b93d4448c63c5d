# A checkpoint was deleted though its request had found the archive's copy damaged

**Found by** a model testing [a fix to `keep_last`](keep-last-never-deletes-a-pruned-checkpoint.md) from outside, before its release.

**How it showed.** A pack rotted after a prune. One worker found the damage, and `keep_last` deleted the pruned checkpoint all the same.

**Cause.** Any other host's word counted. Those ran out of time, and answered from the prune's reading. A worker's kept result of a slow reading could overrule damage in the same way.

**Fix.** A prune's reading no longer counts. Once a request has heard of damage, only a reading that begins in it does. A worker that finds damage forgets its results for all checkpoints with those files.

**Cost.** Part of that stall is back. If only the first worker's host sees damage, and copies are slow to read, deletions are refused until it is mended.

**What is left.** A slow reading counts [for 30 s](a-deletion-trusts-a-reading-of-yesterday.md), so rot in that time goes unseen unless [some worker meets it](one-workers-old-reading-hides-anothers-damage.md).

**Test.** `tests/archives/test_custody.py`: `test_a_prunes_reading_does_not_stand_for_a_deletions`, `test_damage_voids_an_earlier_reading_of_the_same_files` and
`test_damage_that_another_worker_found_is_overruled_only_by_a_new_reading`.
