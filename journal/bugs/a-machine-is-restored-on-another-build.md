# A virtual machine is restored on another build of its image

**Found by** an outside tester, a model.

**How it showed.** After the folder was built again from the same files, a restored agent got "Bad message" for each file that it had not yet read, and reward 0.

**Cause.** The machine's memory has the old file system's id and places, and a snapshot did not name its image.

**Fix.** It does now, and the driver keeps a hard link to that file. If neither that nor the machine's folder has it, the snapshot counts as missing. Snapshots of version 1 name none, and so cannot be checked.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_machine_goes_on_with_the_image_that_it_started_on_or_not_at_all`.
