# A virtual machine has no /dev/stdout

**Found by** an outside tester, a model.

**How it showed.** What a command wrote there went into a new file, so a task's reward was 1 under `Runc` and 0 under `Qemu`. It also had no host name, and only root could use /dev/shm.

**Cause.** A container's runtime sets those up, and the machine's first program did not.

**Fix.** The driver does so before the command, so machines that are already built get it too.

**Test.** `tests/sandboxes/real/test_state.py`, `test_ordinary_programs_run`, and `check_driver`.
