# Committing again after a lost connection loses the metadata

**Found by** a model testing the clients from outside.

**How it showed** The error said to commit again. That committed the open roll with no metadata and no snapshot ids.

**Cause** The first try had never arrived, and the repeat had only the name and the epoch.

**Fix** The client keeps the body of a commit whose outcome is unknown, and a repeat for that attempt starts from it.

**Cost** None.

**Test** `tests/client/test_client.py`, `test_a_commit_that_is_asked_again_keeps_what_its_first_try_had`.
