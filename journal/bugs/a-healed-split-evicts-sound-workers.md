# A healed split evicts the sound side's workers

**Found by** an outside tester, a model, on real processes.

**How it showed.** Five hosts with no racks were split in three and two for 9 s. At the heal, workers of the larger side were evicted.

**Cause.** The side with no control store could not see that it was the smaller, and went on counting silence. Its verdicts reached the store before a ping got through.

**Fix.** While another host's worker is silent, its keeper reads the store. If a read takes 2 s, the silence counts only from its end.

**Test.** In `tests/sim/test_unfit_hosts.py`, `a_split_heals_whose_smaller_side_had_no_control_store`.
