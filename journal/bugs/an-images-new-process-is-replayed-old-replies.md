# A restored image's new process is replayed replies that the image has read

**Found by** an outside tester, a model.

**How it showed.** An image ran `rollbook exec` for each of eight draws, and was restored after four. The other four were the first four again.

**Cause.** [`Rollbook-Moved`](a-moved-image-is-replayed-what-it-has-read.md) rested on one process's memory. To a process that starts after the restore, an image looks like an agent that has started again from its disk.

**Fix.** The launcher knows which it is, and says so in `ROLLOUT_FILE`. The drivers and `InSandbox` do that.

**Tests.** `agent/test_moving.py`, `test_a_process_that_began_in_a_restored_image_says_that_it_has_moved`; `sandboxes/real/test_state.py`, `test_the_clients_find_their_new_caller_though_the_file_is_held_open`.
