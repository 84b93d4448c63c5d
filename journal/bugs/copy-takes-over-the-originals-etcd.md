# A copy of the hosts' directories takes over the original's etcd

**Found by** a model testing the operator's tools from outside.

**How it showed.** A backup was started with `rollbook node` on other ports. The original's members were removed and wiped, and no restart mended it.

**Cause.** The copied `etcd-seats.json` led each copy to the original's quorum, which it joined in place of the member of its name, as a host that has moved does.

**Fix.** A node whose address or port has changed refuses to start while its keepers' old port takes connections, unless its file gives that port to a host, as when two swap places. With the original stopped, [the members refuse too](changing-addresses-hangs-etcd.md).

**Cost.** While another program has that port, a host moves only once its `etcd-seats.json` is deleted.

**What is left.** The copy of a host that is down, in a cluster that is up, is just what a move looks like, and takes its place.
Refusing a file that moves every member would not tell them apart: the first host of a rolling change of addresses has the same disk, the same file and the same answers from the others.

**Test.** `tests/cluster/test_hosts.py`, `test_a_copy_of_a_running_host_on_other_ports_does_not_take_its_place`. In `tests/host/test_etcd_member.py`, `test_a_copy_of_a_host_that_is_down_does_not_take_its_place` is expected to fail.
