# A weight version names two sets of weights after a restored roll

**Found by** a model listing known bugs.

**How it showed.** The trainer set version 6 during a roll that opened at 5. After the restore, samples had spans of version 6, and the trainer then made another 6.

**Cause.** A roll keeps calls from after its opening, and a label has no timeline.

**Fix.** A reply that ends in a roll, with a version that was not in use at the opening, is recorded with a provisional label that names the roll. The run and each checkpoint
list the rolls whose restores led to them. A reader that finds the call's roll in that list shows those tokens as null, with `since` 5. For versions that only the engines
know, `open` asks each server for its own.

**Cost.** A call's label has a second stored form, and the run and checkpoints a new field, which grows by one id for each restored roll. `open` waits up to 1 s for a silent server.
Labels that carry their timeline are withdrawn too. Calls that earlier releases recorded keep theirs, and so does the body of a replayed `/generate` reply, which must not change.

**What failed.** On paper. Writing null at once would make every call of a long roll look stale, in runs that never restore. Going by the call's epoch fails, since a replay
gives an owed call a new one. Going by the labels that a worker had seen would withdraw a version that was loaded just before the opening.

**Test.** `tests/engines/test_restored_rolls.py`.
