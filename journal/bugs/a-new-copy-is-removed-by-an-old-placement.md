# A new copy is removed by an old placement

**Found by** the simulator, as seed 950113 at `88543dba`.

**How it showed.** A move ended with three voters, of which the newest was empty. The other two had every row.

**Cause.** A host was dropped from a shard, and made its learner again 0.2 s later, while it could not read the control store. Its old copy caught up. It then removed that copy, since its placement lacked it and two voters were whole.
The leader promoted it 0.15 s later, on its earlier answers.

**Fix.** Open. The host could keep a copy that a leader still feeds, or the leader could ask again before it promotes. Neither was tried.

**Test.** `tests/sim/test_stale_placements.py` is expected to fail. It shows the removal, and not the promotion.
