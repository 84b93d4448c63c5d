# A quarantined worker stays while pauses follow at once

**Found by** an outside tester, a model, on real processes.

**How it showed.** It took part in pauses for over 66 s, and checkpoints took up to 4 s in place of 0.1 s.

**Cause.** A worker leaves only between pauses. That takes two of its slow answers and a write, which had to beat the next prepare.

**Fix.** A prepare first waits up to 8 s, with open gates, until the roster has no quarantined worker.

**Test.** In `tests/sim/test_unfit_hosts.py`, `pauses_follow_each_other_at_once_beside_a_slow_worker`.
