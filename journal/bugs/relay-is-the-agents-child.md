# `rollbook exec` hangs an agent that waits for all its children

**Found by** a model testing the clients from outside.

**How it showed** The agent never exited.

**Cause** The relay was its child, and ends only after it.

**Fix** The relay is a grandchild, and watches the agent's process id. A container's process 1 would inherit it, so that one stays behind, to pass on signals and the exit code.

**Test** `tests/agent/test_exec.py`, `test_the_relay_is_no_child_of_the_agent` and the next.
