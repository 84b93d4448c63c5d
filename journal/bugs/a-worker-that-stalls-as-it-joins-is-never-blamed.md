# A worker that stalls as it joins is never blamed

**Found by** an outside tester, a model, on real processes.

**How it showed.** A worker that ran for 12 ms in every 4.4 s was lost six times in 85 s, and refused six of seven checkpoints.

**Cause.** So that a power cut counts against nobody, a keeper blamed only an incarnation that had answered one of its pings.

**Fix.** One that joined after this keeper first read the run is blamed too. And a death that refuses a checkpoint no longer gets a third try.

**Test.** In `tests/sim/test_unfit_hosts.py`, `a_worker_stalls_whenever_it_has_joined` and `a_worker_dies_in_every_pause`.
