# An ended rollout's key can still make the engine work

**Found by** a model testing guards from outside.

**How it showed.** `count_tokens` had the engine read any prompt for a rollout that had been cancelled.

**Cause.** A count asked the ledger nothing in chat mode.

**Fix.** It asks for the rollout's replies in both modes, and the shard refuses that with 410 once the rollout has ended.

**Cost.** A count needs its shard to have a leader, and one more round trip.

**Test.** `tests/cluster/test_dialects.py`, `test_an_ended_rollout_cannot_count_tokens`.
