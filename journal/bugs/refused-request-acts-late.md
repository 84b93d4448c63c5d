# A late copy of a refused deletion or host change acted

**Found by** a model reading the code.

**How it showed.** A deletion that was refused as `checkpoint_open` took effect when its copy came after the commit. So did a drain that was refused as `too_few_hosts`, once a host had been added, and the deletion of a live rollout, once that had ended.

**Cause.** Only a request that succeeded had its `request_id` noted.

**Fix.** A refusal is noted before it is answered. A repeat gets the same refusal while that holds, and then `request_spent`. The Python client sends an id with a deletion of rollouts too.

**Cost.** A write to the control store for each refusal, which takes one of the 64 places. Deleting rollouts must work while that store is down, so it goes by the worker's own view of the run, and then notes nothing.

**Test.** `tests/cluster/test_stale_requests.py`, the tests named `test_a_late_copy_of_a_refused_...`.
