# A host with no copies says that it is healthy while shards lack theirs

**Found by** a model reading the code, and by a model testing the operator's tools.

**How it showed.** A dead host's replacement answered 200 while every shard had two voters. So did a host that came back after `rebuild_after_s`. The manual's rolling
restart then stopped the next host, and calls on half of the shards failed.

**Cause.** Health looked only at the copies placed on this host, and [a new one does not count against it](rebuild-makes-every-host-unhealthy.md).

**Fix.** A worker that starts on a host with no vote answers 503 until it has seen every shard with all of its voters.

**Cost.** A balancer sends such a host nothing until then, even if the shard lacks its copy for another reason.

**Test.** `tests/cluster/test_hosts.py`, `test_a_replacement_is_not_healthy_while_a_shard_lacks_a_copy`.
