# A new copy is removed by an old placement

**Found by** the simulator, as seed 950113 at `88543dba`.

**How it showed.** A move ended with three voters, of which the newest was empty. The other two had every row.

**Cause.** A host was dropped from a shard, and made its learner again 0.2 s later, while it could not read the control store. Its old copy caught up. It then removed that copy, since its placement lacked it and two voters were whole.
The leader promoted it 0.15 s later, on its earlier answers.

A host that was drained, cut off from the control store and added again did the same.

**Fix.** `Follow` carries the serial of the leader's placement, and a keeper removes no copy by an earlier placement than that. A leader forgets a copy that leaves, and sends `Follow` before it counts it again.
So either the keeper knows that its placement is old, or the copy has gone before the leader heard from it, and its successor is filled from nothing. A keeper that restarts forgets the serial, but reads the store before it removes anything.

Three other rules leave a gap, so they were not built. The copy can be placed again just after a fresh read of the store. It can be removed just after the leader has asked once more. And a leader that has been silent for a while may still promote it.

**Test.** `tests/sim/test_stale_placements.py`.
