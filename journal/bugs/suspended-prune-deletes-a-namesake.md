# A suspended prune deleted a new checkpoint of the same name

**Found by** a model reading the code.

**How it showed.** A prune stood still between its last reading of a manifest and the deletion. Another prune freed the name, the run saved it again, and the first woke and deleted the new one.

**Cause.** A deletion went by name alone.

**Fix.** In a bucket, it has `If-Match`. In a directory, a prune makes a bin, removes the others' bins for that name, reads the manifest, and renames it into its own. Whoever frees the name has thus first made every earlier prune's rename fail. A mark that saves obey was passed over, since a dead prune's would block the name for ever, and so was a lock, which lapses on NFS.

**Cost.** One more reading of each dropped manifest in a bucket. A server that ignores `If-Match`, or a disk with no room for a directory, still deletes by name.

**Test.** `tests/archives/test_pruning.py`, `test_a_prune_that_is_suspended_before_a_deletion_spares_a_namesake`.

**Later.** A store that can only delete by name now [announces the deletion](../stores-that-ignore-conditions.md), which closes the cases that this left open.
