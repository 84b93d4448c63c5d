# A restart in place closes the `agents_port`

**Found by** two outside testers, both models.

**How it showed.** Stock SDKs behind a tunnel spent their retries and died during `node --restart`. One on the worker's own port lived.

**Cause.** The node held, and a worker handed over, only the worker's own port. Each new worker bound the other afresh.

**Fix.** Both ports take the same path: they are handed over, held after a death, and accepted from once the new worker has joined.

**Tests.** `cluster/test_agents_port.py`, `test_the_agents_port_stays_open_between_two_workers` and the next.
