# `>/dev/stderr` erased a sandbox's earlier output

**Found by** an outside tester, a model.

**How it showed.** `output` had only what was printed from then on, under every driver.

**Cause.** The command printed to a plain file, and `/dev/stderr` opens that file anew.

**Left open.** [A pipe](../sandbox-state.md#a-commands-output) ended it, but [gave wrong rewards](a-pipe-loses-a-commands-last-output.md), and was taken out.

**Test.** `sandboxes/test_processes.py`, `test_a_command_that_opens_dev_stderr_keeps_its_earlier_output`, which is expected to fail.
