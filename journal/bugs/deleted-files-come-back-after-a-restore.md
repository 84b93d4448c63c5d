# Deleted files come back after a restore

**Found by** an outside tester, a model.

**How it showed.** With the directory of `Runc` on ramfs, standing in for NFS, a folder that the agent had emptied had the image's files again.

**Cause.** `cp --archive` drops the attributes that its target cannot store, and one of them marks such a folder.

**Fix.** The layer is packed by tar with its attributes.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_layer_is_whole_in_a_directory_that_stores_no_attributes`.
