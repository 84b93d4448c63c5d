# A restart in place returned too early, or left its host down

**Found by** an outside tester, a model: the first on real hosts, the second by reading.

**How it showed.** `rollbook node --restart` on a quarantined host exited 0 before its keeper answered, so the next host's restart left every shard one copy. And with a file that a node refuses, the old node stopped and none started.

**Cause.** A quarantined or draining host is never healthy, so the command passed it unseen. Of the successor's checks, it made only that of the protocol first.

**Fix.** For such a host it waits until the status finds no fault with its copies or its etcd member. Before it signals, it checks the certificates, the ports of etcd, the host's address and any new model servers.

**Test.** `tests/limits/test_restart.py`, `test_a_quarantined_host_has_restarted_only_once_its_copies_count` and `test_a_restart_is_refused_if_the_successor_would_refuse_the_file`.
