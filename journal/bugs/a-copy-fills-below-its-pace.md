# A copy filled below its pace

**Found by** a seed of the simulator: a new copy closed its gap at 2 KB/s, with a pace of 5, while the log grew 28 times as fast. That seed no longer repeats, so the cause was found by reading, and then shown in a model of it.

**Cause.** One balance held both what the log had gained, which a copy may be sent for free, and what time had earned. Time earns nothing while the balance is high, so that an idle spell cannot become a burst. So a copy earned nothing for as long as it was being sent the log's gain. If that took half of the time, it filled at half its pace: 2.5 KB/s in the model.

**Fix.** The two are counted apart, and time's credit is spent first. The model then fills within 5% of its pace.

**Test.** `sim/test_filling.py`, `test_a_copy_closes_its_gap_at_its_pace_however_long_it_spends_on_what_the_log_gains`.
