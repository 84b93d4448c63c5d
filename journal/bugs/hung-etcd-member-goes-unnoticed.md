# A hung etcd member goes unnoticed

**Found by** a model testing the operator's tools.

**How it showed.** A minute after one member was frozen, the status showed no problem. A routine stop of another host then lost the quorum, and 5 of 12 calls got 503.

**Cause.** A node only waited for its member to exit, and the status asked only whether some member answered.

**Fix.** A node kills a member that fails ten checks in a row while the others have a quorum, and it then joins afresh. The status names each host whose member does not vote yet.

**Cost.** One more read of etcd a second on three hosts. Nothing shows during those checks, which take about 20 s.

**Test.** `tests/cluster/test_hosts.py`, `test_an_etcd_member_that_hangs_is_replaced_and_the_status_says_so_meanwhile`.
