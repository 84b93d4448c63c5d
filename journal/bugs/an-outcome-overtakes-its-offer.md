# A large row's outcome overtakes its offer, and holds the leader's room

**Found by** the simulator, at seed 100098238.

**How it showed.** A row was called in after its call had ended, and other large rows waited 4 s for it.

**Cause.** An outcome withdrew only an offer that had already come.

**Fix.** The leader remembers for 12 s the calls that ended unsent, and grants their offers nothing.

**Cost.** None.

**Test.** `tests/sim/test_overload.py`, `test_an_offer_that_comes_after_its_outcome_takes_no_room`.
