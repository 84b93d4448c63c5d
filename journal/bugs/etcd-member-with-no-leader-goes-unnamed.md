# The status does not name an etcd member that has no leader

**Found by** a model reading the code.

**How it showed.** With one member's peer port closed, it answered "no leader", and the status had no problem. Only its node's log told. The loss of another host would then stop etcd.

**Cause.** The status asks whether some member has a quorum, and which members have yet to vote.

**Fix.** Open. [Replacing such a member](hung-etcd-member-goes-unnoticed.md) was tried, and did harm. Naming it needs a new report from each host, which was not tried.

**Test.** `tests/network/test_cuts.py`, `test_the_status_names_an_etcd_member_that_answers_and_has_no_leader`, is expected to fail.
