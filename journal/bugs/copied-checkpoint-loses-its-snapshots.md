# A pickled or copied `Checkpoint` has no snapshot ids

**Found by** a model testing the Python clients from outside.

**How it showed.** `.snapshots` was empty in the copy, and `as_json()` lacked them too.

**Cause.** They are kept in the record's `__dict__`, which msgspec neither pickles nor copies.

**Fix.** Every record takes its `__dict__` along.

**Cost.** None.

**Test.** `tests/client/test_client.py`, `test_a_copy_of_a_checkpoint_keeps_its_snapshots_and_its_json`.
