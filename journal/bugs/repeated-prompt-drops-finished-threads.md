# A repeated prompt drops the threads that were over before the checkpoint

**Found by** a model testing the core from outside.

**How it showed.** A harness began each iteration with one fixed prompt. The first new iteration after a restore left all earlier ones behind.

**Cause.** Any repeat of a proven call's request was taken for a snapshot from before that call.

**Fix.** A thread stays if all of it was delivered before a repeat that the checkpoint has, or before a reply that the restored agent quotes with no replay.

**Cost.** A snapshot that is older than such a repeat is no longer noticed for that thread. The latest thread is still dropped if the restored agent's very first request is the fixed prompt, since an older snapshot sends the same.

**Test.** `tests/core/test_verdicts.py`, `test_a_fixed_prompt_leaves_behind_no_thread_that_was_over_by_then`.
