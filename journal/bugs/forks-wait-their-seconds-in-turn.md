# Forks wait their seconds in turn

**Found by** an outside tester, a model. No release had it.

**How it showed.** Of 32 forks that were asked for at once, 20 failed after 14 s, since their tasks had ended.

**Cause.** Each fork waited a second for a notice while it held the saves' lock.

**Fix.** Whoever gets the lock makes all the forks that wait, with one wait for a notice. Forks that one thread asks for in turn still take a second each.

**Test.** `tests/trainers/test_last_moments.py`, `test_forks_that_are_asked_for_together_share_a_gap`.
