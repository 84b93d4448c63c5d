# A call that `HttpClient` gave up is a held row if the agent has forked

**Found by** a model testing the clients from outside.

**How it showed** An agent started a process pool. Its next call timed out in a pause, and was committed as `held`.

**Cause** The child had the socket too, so closing it told the worker nothing.

**Fix** A forked child lets go of its parent's connections at once. A `shutdown` at each close was the other way, but it misses a parent that is killed.

**Test** `tests/agent/test_failover.py`, `test_a_worker_sees_an_agent_leave_though_it_has_a_forked_child`.
