# `rollbook exec` stays stopped after SIGTSTP and SIGCONT in quick succession

**Found by** reading the fix to the relay's half of this race.

**How it showed.** With a parent that was slowed by 3 ms for each signal, 4 of 8 such pairs to the group left it and its agent stopped. Unslowed, none of 1,884 did.

**Cause.** The relay passed the stop on late, after the SIGCONT had wiped out its own copy. The parent then took SIGCHLD before its pending SIGCONT, and followed the agent into the stop, which wiped that out too. It guarded against this only for SIGSTOP.

**Fix.** The guard covers every stop. Slowed as before, none of 693 pairs hung.

**Tests.** `agent/test_outlasting.py`, `test_a_late_parent_does_not_follow_its_agent_into_a_stop_that_is_over`.
