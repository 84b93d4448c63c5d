# Under `dns_name`, `exec` waits on a dropped worker that refuses connections

**Found by** an outside tester, a model, by reading.

**How it showed.** A call stayed with such a worker, though another listed it as absent.

**Cause.** The relay compared it only with the listed workers that it had looked up, and behind one name it looks up none.

**Fix.** It looks up the absent ones when it needs them, as the HTTP client does.

**Tests.** `agent/test_moving.py`, `test_a_call_by_the_clusters_name_leaves_a_dropped_worker_that_refuses_connections`.
