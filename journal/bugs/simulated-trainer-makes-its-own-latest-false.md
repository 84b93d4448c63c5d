# The simulated trainer makes its own "latest" false

**Found by** the simulator's sweep, in seed 2675. The ledger was right.

**How it showed.** An agent exited, and the trainer sent `finish` with `"latest"`. A power cut delayed that for a second. The ledger then acked a later call than the one that the trainer had meant, and the oracle objected.

**Cause.** While it waited for the answer, the trainer used the rollout's id again, and so started a second agent in the same sandbox, with the same key. The later call was that agent's. `"latest"` is [only for an agent that has exited](../../docs/promises.md), and the simulated trainer is meant to say nothing false.

**Fix.** It starts no agent in a sandbox while such an ending is unanswered. The oracle is unchanged: to excuse the case, it would have to accept a reply that the second agent had yet to use.

**Test.** `sim/test_oracle.py`, `test_the_trainer_starts_no_agent_in_a_sandbox_until_its_latest_is_answered`.
