# Changing `workers` hangs a cluster that runs etcd

**Found by** a model testing the operator's tools from outside.

**How it showed** After a restart of all hosts, etcd never had a quorum, and nothing said why.

**Cause** Its ports follow from `workers`, and its members look for one another at the old ones.

**Fix** A member notes `workers` beside its data, and `rollbook node` refuses another number in words. Data of an earlier release has no note until
its first start.

**Cost** None.

**Test** `tests/host/test_etcd_member.py`, `test_a_node_whose_workers_would_move_its_members_ports_says_so`.
