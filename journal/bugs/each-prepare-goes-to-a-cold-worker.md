# Each prepare goes to a worker that has not looked ahead

**Found by** the drill at 100,000 rollouts.

**How it showed** Every prepare had another coordinator, and took 0.4 s or more. The first took 2.6 s.

**Cause** The client moved on at every answer that said `Rollbook-Behind`, to whatever request. Under load many do. It had left the first worker, which alone makes its connections beforehand in a large cluster, before the first checkpoint.

**Fix** A checkpoint's steps keep to a worker of their own. They leave it if it fails, or after it has been behind for three checkpoints while another is not. From 32 workers on, the first also looks ahead before the first pause.

**Test** `tests/client/test_health.py`, `test_checkpoints_keep_to_one_worker_while_all_are_behind`, and `tests/sim/test_readiness.py`, `a_large_clusters_first_prepare_takes_no_more_rounds`.
