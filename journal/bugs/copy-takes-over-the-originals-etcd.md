# A copy of the hosts' directories takes over the original's etcd

**Found by** a model testing the operator's tools from outside.

**How it showed.** A backup was started with `rollbook node` on other ports. The original's members were removed and wiped, and no restart mended it.

**Cause.** The copied `etcd-seats.json` led each copy to the original's quorum, which it joined in place of the member of its name, as a host that has moved does.

**Fix.** A node whose address or port has changed refuses to start while its keepers' old port takes connections, unless its file gives that port to a host, as when two swap places. With the original stopped, [the members refuse too](changing-addresses-hangs-etcd.md).

**Cost.** While another program has that port, a host moves only once its `etcd-seats.json` is deleted.

The copy of a host that is down [needed more](copy-of-a-down-host-takes-its-place.md).

**Test.** `tests/cluster/test_hosts.py`, `test_a_copy_of_a_running_host_on_other_ports_does_not_take_its_place`.
