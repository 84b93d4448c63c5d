# A drain makes the HTTP client give up calls that are generating

**Found by** a model testing the clients from outside.

**How it showed.** With `dns_name`, a SIGTERM to a node had `HttpClient` abandon calls about 3 s in and generate them again elsewhere.

**Cause.** The fix for agents that a graceful restart killed has a draining worker refuse new connections. The client took two refused probes for a silent worker.

**Fix.** A refusal shows that the machine is alive, and it would have reset the call's connection if the worker had died. So only silence ends a call.

**Cost.** A firewall that rejects a host's packets looks like a drain, so a call stays until its connection's keep-alives give up. A tester's 8 s calls then took 50 s, where they had taken 9. That is open, and the fix stays because drains are routine. Reading the connection's own keep-alive state could tell the two apart, and was not tried.

**Test.** `tests/agent/test_failover.py`, `test_a_call_stays_with_a_worker_that_refuses_connections_only_if_it_drains`, whose second case is expected to fail.
