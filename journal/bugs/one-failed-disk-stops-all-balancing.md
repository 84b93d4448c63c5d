# One failed disk stops all balancing

**Found by** a model testing replication and storage from outside.

**How it showed.** An added host got one copy of its seven, and `host add` never returned.

**Cause.** A host with workers and no keeper counted as running. Only the best move is made, which was one to that host, and only the leader that tried it knew that it was impossible.

**Fix.** A leader notes in its placement the hosts that lack room, do not answer or keep dying, and asks them again until they are fit. Every shard's choice, and `host list`, goes by those notes.

**Cost.** A write to the control store for each shard that finds a host unfit, and one when it is fit again.

**Test.** `tests/sim/test_blocked_moves.py`, of a host that can take no copy.
