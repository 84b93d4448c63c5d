# `checkpoint roll` loses its snapshot ids and metadata after exit 4

**Found by** a model testing the clients from outside.

**How it showed** The message said to commit again. `checkpoint commit` then made a restore point with neither.

**Cause** They were only in the memory of the command that had exited.

**Fix** Commands keep their unanswered requests in files, where the next command finds them. If the file cannot be written, a commit's arguments are printed. See [Repeating a request](../repeating-a-request.md).

**Test** `tests/cluster/test_repeated_requests.py`, `test_the_commit_command_has_what_an_unanswered_roll_command_had`.
