# A lone host's restart waits out its drain, and then refuses calls

**Found by** timing a restart under one agent that called every 0.1 s, and whose calls took 10 ms.

**How it showed.** Each of four restarts drained for the whole 30 s, and then gave one or two calls a 503.

**Cause.** A call counted as open until its outcome was on disk, and a leader keeps an outcome for the next sync. So the worker never seemed idle. As it left, it waited for the last outcome with its port open, and refused what came.

**Fix.** A lone host is ready once only outcomes are left. It leaves its ports to its successor before it stops serving, so new calls and the retries of cut ones wait there. It takes them back if a pause has begun meanwhile, for the commit.
Four restarts then took 15 s in all, with the cluster's start, and refused nothing. The longest call took 2.1 to 2.4 s, on two shared cores.

**What remains.** A call that is still open after `drain_s` costs one retry, and new ones wait for the next worker. [Both need two workers at once](../restarts.md#what-is-left).

**Tests.** `limits/test_restart.py`, `test_a_lone_host_restarts_between_two_calls_of_an_agent_that_never_stops` and the next.
