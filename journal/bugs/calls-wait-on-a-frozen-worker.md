# Calls wait for their SDK's ten minutes on a frozen worker

**Found by** runs on separate machines.

**How it showed.** The cluster fenced a frozen worker within seconds, but its kernel kept its clients' connections alive.

**Cause.** A node restarted only workers that had exited.

**Fix.** A node kills a worker that has not emptied a pipe for 40 of the node's own half-second beats. This does nothing for a host that is wholly
frozen or has lost power, since nothing of ours runs there.

**Cost.** A worker that is stopped in a debugger for 20 s is killed.

**Test.** `tests/host/test_node.py`, `test_a_frozen_worker_is_replaced_and_its_clients_find_out`.
