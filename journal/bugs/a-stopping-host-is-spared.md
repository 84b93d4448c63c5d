# A host that ran 8% of the time was spared, since it redirected calls

**Found by** the simulator, once its workers shed.

**How it showed.** With clients that follow redirects, a host that stopped for 0.6 s at a time stayed in use. Its calls and every checkpoint waited for its stops.

**Cause.** A worker that sheds is spared a quarantine, since less load should cure it. But a host's stops do not depend on its load, and a call waits for one even to be redirected.

**Fix.** A worker whose own timer runs over 0.1 s late on average claims no such excuse. The usual examinations then decide, and still spare one that is busy. In the simulator, hosts that stop for 0.3 to 0.95 s at a time are out after 10 to 16 s, with or without redirects. Those that stop for 0.2 s or less stay, either way.

**Test.** `sim/test_bad_hosts.py`, `test_a_host_that_keeps_stopping_is_quarantined_though_its_clients_follow_redirects`.
