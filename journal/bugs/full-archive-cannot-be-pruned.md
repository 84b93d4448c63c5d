# An archive on a full disk could not be pruned

**Found by** a model reading the code.

**How it showed.** On a full tmpfs, `prune --drop` removed the manifest, failed with ENOSPC and freed no data file. It left no note, so the cluster could not delete that checkpoint either.

**Cause.** A prune writes its notes, its marker and its list of doomed files before it frees anything.

**Fix.** Its marker is empty. With no room for the list, it dooms the eight largest files by empty files beside the manifests, deletes them, and tries the list again. A note that found no room is written afterwards. A reserve file was passed over, since older archives have none and another writer can take the room that it frees.

**Cost.** A save lists the manifests once more in each round. A store that refuses even an empty file, such as a bucket at its quota, still needs room first.

**Test.** `tests/archives/test_pruning.py`, `test_a_prune_frees_a_full_disk` and `test_a_prune_of_a_full_disk_deletes_nothing_that_was_saved_meanwhile`.
