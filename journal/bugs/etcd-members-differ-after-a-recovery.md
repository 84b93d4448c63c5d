# After `recover --etcd`, the members that joined lacked the survivor's last writes

**Found by** a model following the manual's way out of [a quorum of old disks](returning-etcd-member-wipes-the-good-copy.md), on real hosts.

**How it showed.** In three of six runs the cluster came back, and within seconds said that its control store was an old one. The survivor's data differed from the other two's, so it was outvoted.

**Cause.** etcd syncs its word that an entry is committed only with the next entry, and `--force-new-cluster` drops the entries that lack that word. The survivor's database already had them.
The others replayed its log, so their revisions differed from its own, and one compare-and-set could succeed on some members and fail on others. That was etcd 3.4.23.

**Fix.** The survivor first runs until it has taken a snapshot. Members that join are then sent its database.

**Cost.** A recovery takes about 3 s longer.

**Test.** `tests/host/test_etcd_member.py`, `test_members_that_join_a_survivor_have_what_it_has`.
