# A container with no inodes left cannot be restored

**Found by** a model that worked on the drivers.

**How it showed.** Under `Runc` and `Criu`, a sandbox that had made as many files as its disk takes was saved, and its restore failed at `mount`.

**Cause.** Mounting an overlay needs free inodes for a moment, and the unpacked layer had taken them all.

**Fix.** Eight empty files beside the layer, made after the mount, keep that many inodes from the container. An earlier snapshot with none to spare still needs a larger `disk_mib`.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_container_that_has_run_out_of_inodes_is_restored`.
