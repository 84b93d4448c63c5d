# A drain makes the HTTP client give up calls that are generating

**Found by** a model testing the clients from outside.

**How it showed.** With `dns_name`, a SIGTERM to a node had `HttpClient` abandon calls about 3 s in and generate them again elsewhere.

**Cause.** The fix for agents that a graceful restart killed has a draining worker refuse new connections. The client took two refused probes for a silent worker.

**Fix.** A refusal alone no longer ends a call. That caused [a slow exit from other hosts that refuse](http-client-waits-on-a-host-that-refuses.md), which is fixed too.

**Cost.** None that remains.

**Test.** `tests/agent/test_failover.py`, `test_a_call_stays_with_a_worker_that_refuses_connections_only_if_it_drains`.
