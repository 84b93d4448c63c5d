# A reply is sent to a vanished client at a roll's release

**Found by** the simulator, and then on real processes by a model trying the known bugs.

**How it showed.** A client that had been silent for seconds was sent its reply, which then became unconfirmed.

**Cause.** A hold excused the silence, and was released before the worker asked for permission. Nothing made it look again.

**Fix.** An excused look is no longer taken for a passed one. The row is stored with no permission, and the worker looks again once the hold is over.

**Cost.** None.

**Test.** `tests/sim/test_held_replies.py`, `a_hold_is_released_just_after_it_excused_a_vanished_client`.
