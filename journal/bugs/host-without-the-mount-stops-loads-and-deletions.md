# One host without the archive's mount stopped loads and deletions

**Found by** a model testing archives from outside.

**How it showed.** With the mount missing or hung on the first host, a live-first load stayed at 0 parts, so the restored run could take no checkpoint.
A trainer that talked to that host could not save, and `keep_last` kept everything as `not_saved`, though all was saved.

**Cause.** The parts of a transfer went to any host that could do them. But the manifest was read and written only by the worker that had the request, or by the first.

**Fix.** A worker that cannot use the archive asks which other host can, and hands that one the whole save or load. For a deletion, the word of any host that finds the checkpoint counts.

**Cost.** If no host can use the archive, the 424 comes after a second look, which takes up to 20 s more.

**Test.** `tests/archives/test_done.py`, `test_a_first_host_that_lacks_the_mount_holds_up_no_load_or_deletion` and `test_a_host_that_does_not_share_the_archive_saves_nothing_to_its_own_disk`.
