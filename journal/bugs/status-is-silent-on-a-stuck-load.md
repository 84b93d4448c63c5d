# The status was silent on a load that was stuck

**Found by** a model testing archives from outside.

**How it showed.** A late pack had rotted, so the restored run could save no checkpoint. `rollbook status` exited with 0.

**Cause.** Only the checkpoint's own record had the problem, and the status read no record.

**Fix.** The status has `loads`, and each one with a problem is among its problems.

**Cost.** One read of the control store for each load under way, in each status.

**Test.** `tests/archives/test_done.py`, `test_the_status_names_a_load_that_is_stuck`.
