# A prune of a missing directory succeeded

**Found by** a model reading the code.

**How it showed.** `archive prune` exited with 0 while the archive was not mounted.

**Cause.** A missing directory lists as empty.

**Fix.** It requires the directory, as a resume does.

**Test.** `tests/archives/test_pruning.py`, `test_a_prune_of_a_missing_directory_fails`.
