# A restarted worker forgets that its host came empty

**Found by** a model reading the code.

**How it showed.** A worker that starts once its new host votes in one shard is healthy, though another shard still has two voters. A rolling restart may then stop the next host too early.

**Cause.** Only the worker's memory says that [its host came empty](empty-host-says-it-is-healthy.md). The placements alone look like those of a sound host that is [given a new copy](rebuild-makes-every-host-unhealthy.md).

**Fix.** Open, and not tried. The host would have to keep that on its disk, or in the control store.

**Test.** `tests/cluster/test_hosts.py`, `test_a_worker_knows_that_its_host_came_empty_until_every_shard_is_whole`, is expected to fail with a restart.
