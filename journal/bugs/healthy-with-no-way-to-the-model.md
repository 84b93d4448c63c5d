# A worker that cannot reach the model servers says that it is healthy (partly open)

**Found by** the model that wrote the checks for partial cuts, by argument, and then shown behind a firewall rule.

**How it showed.** With one host's packets to the model server dropped, its `/healthz` stayed 200, so a balancer would go on sending it calls.

**Cause.** Only one worker asks the servers how they are, and `/healthz` looked at none of that.

**Fix.** A worker that is asked for its health, and has heard from no server for 5 s, pings one. It answers 503 once its pings have failed for 8 s at a server that the
cluster still finds well, and no such server answers it. If the servers are down for everybody it stays 200, so that control requests get through. If the watching worker
is the one that is blocked, it learns this only once another worker has had a reply.

**Still open** for a port that is closed to agents alone. A worker cannot tell that from having no agents. Knocks from other hosts would not do: a rule that lets agents
in and keeps hosts out looks to them like one that keeps both out. A prober on the agents' own path, as a proxy's is, does see it.

**Cost.** An idle worker whose health is polled asks one server for its models every 5 s.

**Test.** `tests/network/test_cuts.py`, `test_a_worker_that_cannot_reach_the_model_servers_says_so_until_it_can`, and the one after it, which is expected to fail.
