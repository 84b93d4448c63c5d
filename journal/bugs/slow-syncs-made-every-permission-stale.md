# Slow syncs made every permission stale

**Found by** an outside tester, a model.

**How it showed.** With syncs of 1.1 s, 222 of 393 replies were stored and never sent, and a checkpoint was refused.

**Cause.** A permission that took over 2 s was asked for again. That added no fact, but waited for a sync of its own just after one had begun. So it waited for two, and was stale again.
The windows for rows also took any round over 0.4 s for a queue, and shrank.

**Fix.** A renewal is answered once a second copy has seen it, which shows that its leader still leads. A permission is dated from when its command left the worker.
The windows leave room for the time that the leader's disk takes over a small write. They do not yet if only both followers' disks are slow.

**Test.** `sim/test_strain.py`: `test_syncs_of_two_seconds` and `test_windows_leave_room_for_slow_syncs`.
