# Docker's own engine cannot start an image with a USER

**Found by** an outside tester, a model.

**How it showed.** Docker 20.10 answered "getent unable to find entry".

**Cause.** `cp --archive` looks the user up on the host.

**Fix.** The driver finds the ids in the image, and puts them in the archive.

**Test.** `tests/sandboxes/real/test_state.py`, `test_an_images_user_owns_its_files_on_an_engine_that_keeps_an_archives_owners`, on podman behind a wrapper.
