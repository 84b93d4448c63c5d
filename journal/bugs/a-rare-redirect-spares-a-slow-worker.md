# A rare redirect spares a slow worker for ever

**Found by** an outside tester, a model, on real processes.

**How it showed.** A worker ran for 30 ms in every 600. Only one of its agents could be redirected, once in 13 s. It was not quarantined in 60 s.

**Cause.** Each redirect after a gap began a new grace of 12 s. Mending only that changed nothing: the worker also passed for coping by the share of calls that it meant to keep, though it kept nearly all.

**Fix.** A slow spell has one grace. After it, the worker is spared only while it really redirects over a tenth of its requests.

**Test.** In `tests/sim/test_shedding.py`, `test_a_slow_spell_has_one_grace_however_far_apart_its_redirects_are` and `test_it_copes_only_if_it_really_sends_a_fair_share_of_its_calls_away`.
