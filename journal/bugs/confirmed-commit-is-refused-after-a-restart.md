# A confirmed commit is refused after a full restart

**Found by** a model testing restarts from outside.

**How it showed.** One etcd member lagged, all hosts died at the commit's answer, and another's disk lost its last writes. Those two formed a quorum and refused the checkpoint. The third then wiped the only copy.

**Cause.** Both witnesses of the control store's version, the shards' logs and the note beside each member, were written after the answer.

**Fix.** Every request that changes the control store now waits for both. The cluster then stalls, and the third member keeps its data. A shard or host that is down is passed over after 2 s, since deletions must work then too.

**Cost.** One more synced round before such an answer. The gate is open by then.

**Test.** `tests/cluster/test_witnesses.py`.
