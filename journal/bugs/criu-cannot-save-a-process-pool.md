# CRIU cannot save a process pool

**Found by** an outside tester, a model.

**How it showed.** An agent with a `spawn` or `forkserver` pool was in no save.

**Cause.** A named semaphore is mapped by a name that is gone, which CRIU saves only with `link-remap`.

**Fix.** It gets that option. CRIU removes the links that it makes before it returns, so the layer is packed from its hook, while they exist. Old logs are cleared, so that each failure shows its own reason.

**Test.** `tests/sandboxes/real/test_state.py`, `test_files_that_are_open_by_a_name_that_is_gone_are_kept`.
