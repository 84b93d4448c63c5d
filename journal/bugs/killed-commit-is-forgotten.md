# A commit command that was killed left nothing for its repeat

**Found by** a model reading the code.

**How it showed.** After `checkpoint roll` or `commit` was killed as it waited, as by `timeout`, the name alone committed with no metadata, snapshot ids or `without`.

**Cause.** A first try was written to disk only once it had failed.

**Fix.** It is written before it is sent, and counts once its command's lock is gone.

**Cost.** A command's commit first syncs one or two small files, while the gate is closed. It was not timed.

**Test.** `tests/cluster/test_repeated_requests.py`, `test_a_commit_command_has_what_a_killed_one_had`.
