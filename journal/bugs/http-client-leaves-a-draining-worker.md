# A drain makes the HTTP client give up calls that are generating

**Found by** a model testing the clients from outside.

**How it showed.** With `dns_name`, a SIGTERM to a node had `HttpClient` abandon calls about 3 s in and generate them again elsewhere.

**Cause.** The fix for agents that a graceful restart killed has a draining worker refuse new connections. The client took two refused probes for a silent worker.

**Fix.** A refusal shows that the machine is alive, and it would have reset the call's connection if the worker had died. So only silence ends a call.

**Cost.** A host whose processes all freeze while its port is shut keeps such a call until the SDK's timeout.

**Test.** `tests/agent/test_failover.py`, `test_a_call_stays_with_a_draining_worker_that_refuses_new_connections`.
