# A reward that names no agent goes to the one that called last

**Found by** us, and listed as one that no server could fix. An outside reviewer, a model, saw that a refusal would end it.

**How it showed.** After a restore, an old agent's reward came with no `last_call`, `key` or `one_agent`. The new agent's replies were trained on with it.

**Cause.** With no last call named, the last life's only agent was taken for the rewarded one.

**Fix.** Such a `finish` gets 409 `agent_unknown`, but only if that guess would decide which replies are trained on. The manual already told trainers to give one of the three. Masking those replies would have needed no refusal, and would have cost samples in silence.
A cancel has no reward, and must always work, so it is judged as before.

**Changed checks.** The tests of proofs and the simulator's trainer now cancel after that refusal, and fail if it comes for a word that names an agent, or in a rollout's first life.

**Test.** `tests/core/test_verdicts.py`, `test_after_a_restore_a_reward_must_say_whose_it_is`.
