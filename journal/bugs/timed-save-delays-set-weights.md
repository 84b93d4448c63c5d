# A timed save holds up `set_weights`

**Found by** a model testing the trainer adapters from outside.

**How it showed.** `Runner.set_weights` waited 5 s for a pause and 10 s for a roll. Calls that queued in the paused engine meanwhile had the old version on the
new weights' tokens.

**Cause.** It took the lock that a save holds.

**Fix.** It takes no such lock. A timed save during which the weights change is not written, since it may have calls of later weights than its folder's.

**Cost.** That one save is wasted.

**Test.** `tests/trainers/test_saving.py`, `test_new_weights_wait_for_no_save_and_stay_out_of_it`.
