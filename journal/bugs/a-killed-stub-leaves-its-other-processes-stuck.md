# A killed stub leaves its other processes stuck

**Found by** CI, where `test_no_process_outlives_a_killed_stub` timed out once.

**How it showed.** Two processes of a stub were still there 20 minutes after their parent's SIGKILL. They held its port, and accepted nothing.

**Cause.** Their stacks showed both waiting for a shared lock. Each process took it 100 times a second to read a counter, and the parent had died with it.

**Fix.** That read takes no lock.

**Test.** `tests/stub/test_updates.py`.
