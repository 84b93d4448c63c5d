# A machine of 0.4.0 was restored on another build of its image

**Found by** the project, which had listed it as left open.

**How it showed.** The restore went through, and the machine would then [read damaged files](a-machine-is-restored-on-another-build.md).

**Cause.** Its snapshot names no image.

**Fix.** A kernel keeps the superblock of each mounted file system, so the saved memory has the image's random id. If it lacks the present image's, the snapshot counts as missing.

**Test.** `sandboxes/real/test_state.py`, `test_a_machine_that_was_saved_with_no_image_named_is_refused_on_another_build`.
