# The cache salt misses the servers' first version

**Found by** a model testing an earlier fix from outside.

**How it showed.** With no `set_weights`, a rollout that began 0.1 s after the first update had the first weights' salt. So would one at a worker that had just started.

**Cause.** A worker asked for the version only once it had seen one.

**Fix.** Until the trainer sets a version, it asks any server that has the route.

**Cost.** With no `set_weights`, a rollout's first call at each worker waits for one small request, for up to 1 s. A worker sends at most 20 a second.

**Test.** `test_the_servers_first_version_is_known_before_a_rollout_starts` in `tests/engines/test_server_versions.py`.
