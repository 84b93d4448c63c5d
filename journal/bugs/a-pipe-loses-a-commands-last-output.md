# A pipe lost a command's last output

**Found by** an outside tester, a model. The fix for [`>/dev/stderr`](dev-stderr-erases-earlier-output.md) brought it, and no release had it.

**How it showed.** A Node command that printed 330 KB and called `process.exit(0)` got reward 0 in five tries of five. Beside a Node server, a Python agent's long print failed in three of five. A command whose output met a full disk exited with 0 and was judged without it.

**Cause.** The command printed to a pipe. Node makes that non-blocking for all who share it, and drops what it has not taken. The pipe's reader got the disk's error, and the command did not.

**Fix.** The command prints to [a plain file](../sandbox-state.md#a-commands-output) again.

**Test.** `sandboxes/test_processes.py`, `test_a_command_that_does_not_wait_for_its_writes_keeps_the_end_of_a_long_output`, and `sandboxes/real/test_state.py`, `test_a_command_whose_output_meets_a_full_disk_is_told`.
