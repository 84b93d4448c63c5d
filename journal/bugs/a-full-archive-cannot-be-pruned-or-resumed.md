# A full archive could be neither pruned nor resumed

**Found by** an outside tester, a model.

**How it showed.** An archive's own saves filled its XFS. Then each prune and each resume failed. So did a prune with no inodes left, and in a bucket at its quota.

**Cause.** Prunes and resumes write empty files, which were taken to fit always. XFS wants free blocks for each new name. The bucket's probe had five bytes, and its refusal was not known for a full store's.

**Fix.** Saves keep a reserve of 48 files and 1.5 MiB in a directory, and an empty file that finds no room takes it piece by piece. Half is only for prunes, so a crash loop cannot use it all.
Deleting with no marker was argued and not built: the markers are what keeps a suspended prune from deleting a later save's files.
The probe is empty, and a list that cannot be written, for any reason, gives way to empty markers.
What is left: a directory that has had no save since the upgrade has no reserve, and a bucket may refuse even empty files.

**Test.** `tests/archives/test_pruning.py`: `test_a_disk_with_no_room_for_a_name_can_be_resumed_and_pruned`. `tests/archives/test_gateways.py`: `test_a_bucket_at_its_quota_can_be_pruned`.
