# Editing `upstreams` sends the other hosts back to the old file's servers

**Found by** a model testing model servers from outside.

**How it showed** After `set_engines`, an edit of the file and one host's restart, the other hosts sent every call to a server that nothing listed.

**Cause** The restarted worker cleared the stored list, and each other worker fell back to the file that it had once read.

**Fix** It stores the new file's list instead. A later `set_engines` keeps that file's digest, whichever host serves it.

**Cost** None.

**Test** `tests/core/test_engine_list.py`, `test_an_edited_file_reaches_the_workers_that_read_the_old_one`.
