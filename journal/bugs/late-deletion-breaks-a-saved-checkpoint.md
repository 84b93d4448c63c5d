# A prune's deletion that arrives late destroys a checkpoint that was saved meanwhile

**Found by** a model testing archives from outside, through a faulty gateway in front of a local S3 server.

**How it showed.** A gateway answered a deletion with 504 and passed it on later. The prune saw no error, a save wrote the same name and answered 200,
and then the file went. Meanwhile one reset connection or `RequestTimeout` failed a whole save, load or prune at once.

**Cause.** The S3 library tried some failures again out of sight, and others not at all.

**Fix.** The library's retries are off, and one loop of ours tries every passing failure for 20 s. A file whose deletion took several tries stays on a
list in `doomed/`, so no save uses its name again.

**Cost.** A small list may stay in the archive. A manifest's name cannot be avoided, so there the prune only says that a late deletion may yet come.

**Test.** `tests/archives/test_pruning.py`, `test_a_deletion_that_arrives_late_spares_what_was_saved_meanwhile`; `tests/archives/test_buckets.py`.
