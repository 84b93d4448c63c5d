# A restart in place onto a taken port left its host down

**Found by** a maintainer, by reading.

**How it showed.** If the file added a port that another program had, as with a new `agents_port`, the old node stopped and its successor refused to start.

**Cause.** `rollbook node --restart` could not tell the running node's ports from another program's, so it checked none.

**Fix.** A node lists its ports in `node.pid`, and the command first tries those that the file adds. A port that only moves to another `listen` address is not tried.

**Test.** `tests/limits/test_restart.py`, `test_a_restart_is_refused_if_a_port_that_the_file_adds_is_taken`.
