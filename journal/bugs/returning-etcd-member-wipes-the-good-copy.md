# A returning etcd member wipes the only good copy

**Found by** a model that tried a known weakness of etcd on real hosts.

**How it showed** An old disk and a lagging one made a quorum, and the list of checkpoints lacked a committed one. The sound host then came back and
erased its data.

**Cause** A member gave up its data whenever the others had a quorum.

**Fix** A keeper notes the latest version of the run's record beside its member's data. If the quorum's record does not follow from it, the member
keeps its data, stays out and says how to recover. Workers answer 503 meanwhile, since [none joins](old-control-store-is-accepted.md). The cluster
does not mend this by itself. Running the way out that it names showed [another bug](etcd-members-differ-after-a-recovery.md).

**Cost** One small synced write on each etcd host for each change of the run's record, which nothing waits for.

**Test** `tests/host/test_etcd_member.py`, `test_a_member_keeps_its_data_from_a_quorum_that_has_lost_writes`.
