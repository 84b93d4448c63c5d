# A hung etcd member goes unnoticed

**Found by** a model testing the operator's tools.

**How it showed.** A minute after one member was frozen, the status showed no problem. A routine stop of another host then lost the quorum, and 5 of 12 calls got 503.

**Cause.** A node only waited for its member to exit, and the status asked only whether some member answered.

**Fix.** A node kills a member that gives no answer to ten checks in a row while the others have a quorum, and it then joins afresh. The status names each host whose member does not vote yet.

**Cost.** One more request to etcd a second on three hosts. Nothing shows during those checks, which take about 20 s.

**What failed.** At first a member was killed for being out of the quorum. One cut link to the leader then made a sound host give up its vote, which it could not get back, and
the loss of the leader's host stopped etcd. A member that answers and has no leader is now left alone, and [the status names it](etcd-member-with-no-leader-goes-unnamed.md).

A member whose disk hangs goes on answering, and [loses its seat instead](etcd-member-on-a-hung-disk-keeps-its-seat.md).

**Test.** `tests/host/test_etcd_member.py`, `test_a_member_that_answers_keeps_its_vote_though_it_cannot_reach_the_leader`; `tests/cluster/test_hosts.py`, `test_an_etcd_member_that_hangs_is_replaced_and_the_status_says_so_meanwhile`.
