# A slow prune deletes a new checkpoint of a name that it had chosen

**Found by** a model testing the operator's tools from outside.

**How it showed.** Two prunes overlapped, and the trainer reused a name that the first had freed. The second deleted it after its `wait_saved`.

**Cause.** A prune chose names, spent minutes verifying, and then deleted by name.

**Fix.** It reads each manifest again just before it deletes it, and spares any other checkpoint. No store has a conditional deletion, so a prune that is suspended between those two steps could still do it.

**Test.** `tests/archives/test_pruning.py`, of a slow prune.
