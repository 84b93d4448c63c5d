# A snapshot lacks the container's volumes

**Found by** an outside tester, a model.

**How it showed.** What an agent wrote under a `VOLUME` of its image was gone after a restore, and its replies were trained on with reward 0.

**Cause.** A commit leaves out every mount.

**Fix.** `Docker` asks the engine for the mounts of each container that it has created, whether they come from the image or from `options`, and refuses a writable one. `check_driver` writes to each mount, and looks for that in a copy.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_mount_that_no_snapshot_would_have_is_refused` and `test_the_check_fails_a_driver_that_loses_a_volume`.
