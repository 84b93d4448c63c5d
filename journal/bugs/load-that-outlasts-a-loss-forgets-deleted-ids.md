# A load that outlasts a loss forgets deleted ids

**Found by** a model testing the operator's tools from outside.

**How it showed.** After `recover --accept-loss` during a live-first load, the load ended and the restore answered 200. Calls to deleted rollouts were then served.

**Cause.** A load noticed a loss only by the digests of its rows. Tombstones and rollouts with no row add nothing to those.

**Fix.** Before it seals, a live-first load sends those again: from each part whose ended rollouts include one, and from the live parts too if a shard has lost `Expected`, which follows them in its log.

**Cost.** Those parts' indexes are read twice. For an earlier release's archive, which does not say which they are, that is every index.

**Test.** `tests/archives/test_done.py`, `test_a_load_that_outlasts_a_loss_brings_back_every_ended_id`.
