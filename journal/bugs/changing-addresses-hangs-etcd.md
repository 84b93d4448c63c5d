# Changing the hosts' ports or addresses hangs a cluster that runs etcd

**Found by** a model testing the operator's tools from outside.

**How it showed.** After a restart of all hosts with another `port`, etcd never had a quorum, and nothing said why.

**Cause.** As with [`workers`](changing-workers-hangs-etcd.md), its members look for one another where they were.

**Fix.** `rollbook node` refuses in words if the file moves every member, and the others have no quorum. It compares with `etcd-seats.json`, so nothing new is stored.
Moving one host at a time still works, and a disk from before that now looks for the members at the file's addresses too.

**Cost.** None. Such a cluster still cannot move all at once.

**What failed.** At first it refused if two had moved. One member that stays is enough for etcd to find the others.

It also refuses new names for the same machines, which work. An attempt let the node start if a connection to its old address arrived at its own peer port. But etcd then kept the old peer URLs while the host noted the new ones,
so the cluster hung with no message once the old addresses were retired. A model testing from outside found that, and the attempt was undone.

**Still open.** The refusal of new names. Its message says to set them back, which works. One case of the second test is expected to fail.

**Test.** `tests/host/test_etcd_member.py`, `test_a_node_refuses_new_ports_only_if_no_quorum_could_take_it_in` and `test_new_addresses_are_refused_only_if_the_old_ones_lead_nowhere`.
