# CRIU cannot save a process pool

**Found by** an outside tester, a model.

**How it showed.** An agent with a `spawn` or `forkserver` pool was in no save. Nor was one with an inotify watch.

**Cause.** A named semaphore is mapped by a name that is gone, which CRIU saves only with `link-remap`. An overlay cannot tell which file a watch is on.

**Fix.** It gets that option. CRIU removes the links that it makes before it returns, so the layer is packed from its hook, while they exist. It searches the usual folders for watched files. Old logs are cleared, so that each failure shows its own reason.

**Test.** `tests/sandboxes/real/test_state.py`, `test_files_that_are_open_by_a_name_that_is_gone_are_kept` and `test_a_watch_on_a_folder_is_kept`.
