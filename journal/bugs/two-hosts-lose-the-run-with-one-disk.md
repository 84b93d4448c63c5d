# Two hosts lost the whole run with one disk

**Found by** an outside tester, a model, on real hosts.

**How it showed.** Of two hosts, the one with the etcd member lost its disk. The other had every shard, and no command could list, restore or save any of it.

**Cause.** Under three hosts there is one member, and no other disk had the run's record. So it was at any size if the added hosts had no `etcd`.

**Fix.** The other hosts keep a copy of the store, every process waits for it, and `rollbook recover --etcd` founds etcd from it. See [the only etcd member](../only-member.md).
The member that stays in a shrinking cluster is now read back first, and a damaged one is not chosen.

**Test.** `tests/cluster/test_small_clusters.py`, `test_two_hosts_outlive_the_disk_of_their_only_member`; `tests/control/test_copied_store.py`;
`tests/host/test_etcd_seats.py`, `test_the_member_that_stays_alone_was_read_back`.
