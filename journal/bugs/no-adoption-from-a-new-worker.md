# A retry did not adopt from a worker that had just joined

**Found by** the simulator, in one of 25,000 seeds.

**How it showed.** A snapshot dropped a call on a worker that had joined 0.2 s before. The retry went to another worker and was generated afresh.

**Cause.** Workers hear of a join up to 0.25 s late, and an adopter took a worker that it did not know for a lost one.

**Fix.** The adopter waits up to 0.5 s for that news.

**Cost.** A retry that is offered a lost worker's generation starts up to 0.5 s later.

**Test.** `tests/sim/test_adoption.py`, `the_generating_worker_has_only_just_joined`.
