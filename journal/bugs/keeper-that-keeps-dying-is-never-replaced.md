# A keeper that dies at each write is never replaced

**Found by** a model testing replication and storage from outside.

**How it showed.** After 27 deaths and three times `rebuild_after_s`, its shards still had two copies. In the simulator, where it restarts sooner, it even stayed a voter and held up two moves for good.

**Cause.** Leaders went by silence, which each new boot broke.

**Fix.** From a third boot with nothing new on disk, they go by how long the copy has not grown.

**Test.** `tests/sim/test_blocked_moves.py`, of a keeper that dies.
