# With an etcd of one's own and over 128 shards, no copy moves

**Found by** a model testing replication and storage from outside.

**How it showed.** A drain never ended. Only a log had etcd's `too many operations`.

**Cause.** A planned move compared every shard's key in one transaction.

**Fix.** Every change to a shard also writes one shared key, and a move compares that.

**Test.** `tests/sim/test_blocked_moves.py`, of how many keys a move compares.
