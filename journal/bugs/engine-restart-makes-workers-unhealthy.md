# A model server's graceful restart makes workers unhealthy

**Found by** a model testing `/healthz` from outside.

**How it showed.** The only server closed its port and finished its generations. Five of six workers then answered 503 for its whole absence, so a Kubernetes Service had no endpoint for checkpoints.

**Cause.** A worker that had lost a server which others still heard from stayed cut off until the server answered it.

**Fix.** It counts as cut off only while the cluster still finds that server well.

**Cost.** None.

**Test.** `tests/front/test_engine_pool.py`, `test_a_worker_that_lost_a_server_first_is_healthy_again_once_it_is_down_for_everybody`.
