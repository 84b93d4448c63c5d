# A branch at the same path deleted its parent's checkpoints

**Found by** an outside tester, a model.

**How it showed.** Two containers mounted their own folders at one path, and shared an archive. The branch released every checkpoint that its own folders did not name.

**Cause.** A job's id was a digest of its path.

**Fix.** It comes from [a random file in the directory](../where-a-run-stands.md#who-owns-a-checkpoint).

**Test.** `tests/trainers/test_folders.py`: `test_a_branch_that_has_a_copy_of_the_directory_at_its_path_releases_nothing_of_its_parent`.
