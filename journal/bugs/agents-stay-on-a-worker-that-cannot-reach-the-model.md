# Agents stay on a worker that cannot reach the model servers

**Found by** a model testing the clients from outside.

**How it showed.** They got `upstream_unavailable` until their retries were spent, while other hosts served calls.

**Cause.** That code means the whole cluster, so no client moves for it. The worker gave it even when its `/readyz` knew better.

**Fix.** A worker with calls in trouble makes that check itself. Once it finds that only it is cut off, open and new calls get 503 `worker_cut_off`. Until then, a call keeps trying for as long as the watcher finds a server well.

**Cost.** When the last server dies, calls get their 503 a few seconds later.

**What failed.** At first unanswered pings sufficed. Behind a gateway with a queue, that ended a healthy generation. A new connection must now fail too.

**Test.** `tests/engines/test_server_versions.py`, `test_a_worker_that_alone_cannot_reach_the_servers_sends_its_agents_elsewhere`.
