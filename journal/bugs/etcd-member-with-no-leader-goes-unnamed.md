# The status does not name an etcd member that has no leader

**Found by** a model reading the code.

**How it showed.** With one member's peer port closed, it answered "no leader", and the status had no problem. Only its node's log told. The loss of another host would then stop etcd.

**Cause.** The status asks whether some member has a quorum, and which members have yet to vote.

**Fix.** Each host's first worker reads through its own member once a second. After three failures in a row, while another member can read, the status names the host in `etcd_left_out`.
The report takes no write to the disk, and `/healthz` stays 200, since the host still serves calls.

**Cost.** One more read a second on three hosts, and a new field in a worker's vitals.

**What failed.** [Replacing such a member](hung-etcd-member-goes-unnoticed.md) did harm.

**Test.** `tests/network/test_cuts.py`, `test_the_status_names_an_etcd_member_that_answers_and_has_no_leader`.
