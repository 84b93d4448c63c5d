# A load gave up a record that an absent host still had

**Found by** a model testing the storage fixes from outside.

**How it showed.** A record was damaged on two hosts, and the third had been down for 20 s. A load gave the record up. When that host came back, an unsaved checkpoint stayed `calls_lost`.

**Cause.** A silent host that no longer votes counted as one that lacks the bytes. That only chose an error's code, until [loads](archive-cannot-replace-a-lost-segment.md) and
[deletions](lost-rollout-cannot-be-deleted.md) began to act on it.

**Fix.** Before either does, the leader asks every host of the cluster, member of the shard or not. It refuses, and names the host, if one is silent, is still starting or has the record.

**Cost.** While any host is down, neither gets past a lost record. Two more requests to each host for each such record. A host that has left the shard is named, and not mended from.

**Test.** `tests/archives/test_lost_segments.py`, `test_a_load_gives_up_no_record_that_an_absent_host_may_have`.
