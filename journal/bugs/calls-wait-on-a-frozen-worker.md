# Calls wait for their SDK's ten minutes on a frozen worker or host (partly open)

**Found by** runs on separate machines.

**How it showed.** The cluster fenced a frozen worker within seconds, but its kernel kept its clients' connections alive.

**Cause.** A node restarted only workers that had exited.

**Fix.** A worker sets a kernel timer to kill it in 20 s, and sets it again twice a second. Its clients then see their connections end, and retry.

**Still open** for a host that has lost power, has stopped with its kernel, or is cut off from its clients. No fix on the server is possible: such a client
hears nothing, just as it does during a long generation, and nothing of ours can send on its connection. It takes a client or a proxy that asks, as rollbook's HTTP client and HAProxy do.

**Cost.** A worker that is stopped for 20 s is killed, even by Ctrl-Z or a debugger. An agent that has only that worker's URL then fails, where it would have waited.

**What failed.** At first the node watched its workers through a pipe, which did nothing when the node was frozen too.

**Test.** `tests/host/test_node.py`, `test_a_frozen_worker_is_replaced_and_its_clients_find_out` and the one after it. In `tests/network/test_lost_hosts.py`,
`test_unmodified_agents_behind_the_name_outlive_a_host_that_is_frozen`, and the one after it, which is expected to fail.
