# `>/dev/stderr` erased a sandbox's earlier output

**Found by** an outside tester, a model.

**How it showed.** `output` had only what was printed from then on, under every driver.

**Cause.** The command printed to a plain file, and `/dev/stderr` opens that file anew.

**Fix.** It prints to [a pipe](../sandbox-state.md#a-commands-output).

**Test.** `sandboxes/test_processes.py`, `test_a_command_that_opens_dev_stderr_keeps_its_earlier_output`, and for each real driver `sandboxes/real/test_state.py`, `test_output_is_kept_through_a_snapshot_and_a_command_that_opens_dev_stderr`.
