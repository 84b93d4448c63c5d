# One rollout of token ids swamps its keeper

**Found by** a model testing limits from outside.

**How it showed.** From its 2,500th call a rollout sent 500 at a time. Hundreds got `ledger_unavailable`, other rollouts waited 12 to 14 s, and checkpoints were
refused.

**Cause.** Each call asked the shard for every reply of the rollout, and the worker compared them with the prompt outside the rollout's share of parsing time.

**Fix.** A rollout has one such list on its way to each worker, and the requests that came before it was asked for share it. A later request waits for the next,
since the list must have its parent. The comparison counts as parsing.

**Cost.** A rollout's concurrent calls may wait one more round trip.

**Test.** `tests/limits/test_pasts.py`, `test_a_crowd_shares_a_list_of_replies_but_none_from_before_it_came`.
