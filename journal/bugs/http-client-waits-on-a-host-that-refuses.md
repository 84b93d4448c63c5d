# The HTTP client waits on a host that a firewall rejects, or that froze as it drained

**Found by** a model testing the fix for [drains](http-client-leaves-a-draining-worker.md).

**How it showed.** Calls of 8 s were answered up to 50 s after a `reject` rule was set. They were answered 28 s after a host froze while its port refused connections.

**Cause.** Every refused probe was taken for a drain, so only the kernel's keep-alives or the worker's 20 s timer ended the call.

**Fix.** After a refusal the client looks at two things. `TCP_INFO` says whether the call's own connection has heard nothing for 3 s, which must hold in two rounds,
since a sandbox's network may have only just come back. And another worker says whether the cluster has dropped this one. On real hosts the replies then came after
16 to 17 s and after 13 s, of which 8 s were the new generation. Calls of 20 s stayed through a drain.

**Cost.** One request to another worker every 3 s for each call on a port that refuses. Without Linux's `TCP_INFO`, a rule that rejects only agents still takes 40 s.
Behind translated addresses, a frozen host still takes its 20 s.

**Not built.** Interim responses on the call's connection would show a live process, but bytes in flight change how the worker judges whether its client stayed.

**Test.** `tests/agent/test_failover.py`, `test_a_call_stays_with_a_worker_that_refuses_connections_only_if_it_drains`.
