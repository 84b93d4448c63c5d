# A restarted worker forgot that its host came empty

**Found by** a model reading the code.

**How it showed.** A worker that starts once its new host votes in one shard was healthy, though another shard still had two voters. A rolling restart could then stop the next host too early.

**Cause.** Only the worker's memory said that [its host came empty](empty-host-says-it-is-healthy.md). The placements alone look like those of a sound host that is [given a new copy](rebuild-makes-every-host-unhealthy.md).

**Fix.** A worker that finds its host empty makes the file `filling` in the host's directory, and removes it once every shard is whole. A worker that starts reads it first.

**Cost.** A restart no longer makes such a host healthy while a shard lacks a copy for another reason. If the file cannot be written, that is logged, and only memory has it.

**Test.** `tests/cluster/test_hosts.py`, `test_a_host_that_restarts_while_it_is_filled_is_not_healthy_until_every_shard_is_whole` and `test_a_worker_knows_that_its_host_came_empty_until_every_shard_is_whole`.
