# A quarantined host is never a spare, and stops another's drain

**Found by** a model testing replication and storage from outside.

**How it showed.** A dead host's shard stayed at two copies. A draining leader waited for ever for its quarantined home to take over.

**Cause.** A host counted as running by its workers alone, and only a shard's home took over from a leader that was leaving.

**Fix.** A quarantined host is the last choice of spare. A leaving leader yields to any voter once its home has had its chance.

**Test.** `tests/sim/test_blocked_moves.py`, the three with a quarantine.
