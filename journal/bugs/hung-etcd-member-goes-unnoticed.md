# A hung etcd member goes unnoticed

**Found by** a model testing the operator's tools.

**How it showed.** A minute after one member was frozen, the status showed no problem. A routine stop of another host then lost the quorum, and 5 of 12 calls got 503.

**Cause.** A node only waited for its member to exit, and the status asked only whether some member answered.

**Fix.** A node kills a member that gives no answer to ten checks in a row while the others have a quorum, and it then joins afresh. The status names each host whose member does not vote yet.

**Cost.** One more request to etcd a second on three hosts. Nothing shows during those checks, which take about 20 s.

**What failed.** At first a member was killed for being out of the quorum. One cut link to the leader then made a sound host give up its vote, which it could not get back, and
the loss of the leader's host stopped etcd. A member that answers and has no leader is now left alone, and [the status names it](etcd-member-with-no-leader-goes-unnamed.md).

**Still open.** A member whose disk syncs hang goes on answering, so it is not replaced. The status names it, as was seen with its syncs held up by `strace`. Replacing one that names a leader but cannot read was tried and undone: a sound member
looks the same if the leader cannot dial its peer port. It was wiped, could not rejoin an aged cluster, and the leader's death then stopped etcd. A timed sync in etcd's folder was considered and not built.
It would prove only that the disk hangs, and a new member on that disk would hang too, while the old one votes again as soon as the disk answers. The seat would have to go to a fourth host.

**Test.** `tests/host/test_etcd_member.py`, `test_a_member_that_answers_keeps_its_vote_though_it_cannot_reach_the_leader`, and `test_a_member_that_is_stuck_on_its_disk_is_replaced`, which is expected to fail; `tests/cluster/test_hosts.py`, `test_an_etcd_member_that_hangs_is_replaced_and_the_status_says_so_meanwhile`.
