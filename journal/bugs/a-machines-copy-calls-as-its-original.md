# A machine's copy calls as its original if a process has `ROLLOUT_FILE` open

**Found by** an outside tester, a model.

**How it showed.** Under `Qemu`, a `multiprocessing` worker inherited the descriptor that the HTTP client had open for a moment. A fork of that machine then made all its calls as the parent, which got rows that its agent never read.

**Cause.** The file is a block device there. Linux drops a device's cached pages only at its last close, and the image has that cache.

**Fix.** Both clients read a block device with `O_DIRECT`. Dropping the cache before each read would miss a page that another process is reading at that moment. A snapshot from an earlier release keeps the client that it has.

**Test.** `sandboxes/real/test_state.py`, `test_the_clients_find_their_new_caller_though_the_file_is_held_open`.
