# A backup of a host that is down takes its place

**Found by** a model testing the operator's tools from outside.

**How it showed.** A copy of its directory was started on other ports, and joined the live cluster with old data.

**Cause.** It has the same disk, the same file and the same answers from the others as the first host of a change of addresses. So the node guessed a move.

**Fix.** It refuses, unless the cluster's record has the new address or the operator says `--moved`. Every start reads that record, if it can within 2 s, so the old machine of a moved host is refused too.

**Cost.** A move takes that flag once.

**Test.** `tests/host/test_etcd_member.py`, `test_a_copy_of_a_host_that_is_down_does_not_take_its_place`.
