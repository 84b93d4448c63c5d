# A host that had been frozen looked healthy while its copies were far behind

**Found by** a model testing storage from outside.

**How it showed.** A host woke after 40 MiB had been recorded without it. Its `/healthz` was 200 all through its refill, so an operator could have taken the next host down.

**Cause.** A copy counted as caught up for good once it had caught up after its start.

**Fix.** It reports a problem while it is the shard's learner, or lacks what its leader had when that last found it again.

**Cost.** None.

**Test.** `tests/sim/test_space_scripts.py`, `a_host_that_was_frozen_is_not_ready_until_it_has_caught_up`.
