# The drill's lost trainer releases its holds

**Found by** a model running `rolling-faults`.

**How it showed.** The drill reported 401 replies during holds.

**Cause.** It loses a trainer by cancelling `each`, which now releases its holds on the way out. The record lacked those releases, and no hold was left to lapse.

**Fix.** The drill's roll does not let go.

**Cost.** None.

**Test.** `tests/drill/test_rolling.py`, `test_a_trainer_that_is_lost_in_a_roll_releases_nothing`.
