# A checkpoint takes a reply in because it was quoted, and leaves it out of the samples as never read

**Found by** the simulator, as seeds 921110063 and 922150428, after which its oracle allowed it.

**How it showed.** A restored agent had an unconfirmed reply, began another thread, and quoted that reply in the next pause or hold. The quote made
the call a row of that checkpoint, whose samples left it out as `left_behind`.

**Cause.** Proof delivers a call in the open checkpoint, but cleared the mark only from the next one.

**Fix.** Proof that delivers a call clears its mark in the same checkpoint. The oracle again never takes such a call for left behind.

**Cost.** None.

**Test.** `tests/core/test_verdicts.py`, `test_but_the_proof_that_makes_a_call_a_row_also_keeps_it_from_being_left_behind`.
