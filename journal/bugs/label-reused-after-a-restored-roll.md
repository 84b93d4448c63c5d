# A weight version names two sets of weights after a restored roll

**Found by** a model listing known bugs.

**How it showed.** The trainer set version 6 during a roll that opened at 5. After the restore, samples had spans of version 6, and the trainer then made another 6.

**Cause.** A roll keeps calls from after its opening, and a label has no timeline.

**Fix.** None. The span's label would have to become null, with `since` 5, in timelines that come from that roll. `Runner` is not affected, since it writes no
save during which the weights changed.

**Cost.** None.

**What failed.** On paper only. Rows would need a note of the roll, and each later checkpoint and archive a list of the rolls that were restored. The same
samples would then read differently before and after a restore.

**Test.** `tests/engines/test_weights.py`, `test_weights_that_a_restored_roll_lacks_lose_their_label`, which is expected to fail.
