# A worker whose keeper cannot reach etcd loses shards that move

**Found by** a model reading the code, and then shown in the simulator.

**How it showed.** After a shard's three hosts were drained, that worker's calls got `ledger_unavailable`.

**Cause.** It heard of placements only from its own keeper, for as long as that answered.

**Fix.** While that keeper reports a problem, the worker also asks another every 2 s.

**Test.** `tests/sim/test_blocked_moves.py`, of a shard that has moved.
