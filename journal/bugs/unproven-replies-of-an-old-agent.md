# `unproven=train` trains on an old agent in a rollout that begins after a restore

**Found by** the simulator. It was listed as an assumption.

**How it showed.** An agent that outlived a restore made its first call after it, with the cluster's token. Its replies were trained on with the new agent's reward.

**Cause.** A rollout with no earlier life counted as untouched by the restore.

**Fix.** After a restore, the option counts only if every request has a key or a URL that names the timeline. What earlier releases stored is judged as before.

**Cost.** After a restore or a `resume`, the option adds nothing for agents that use the token or a bare key without such a URL.

**Test.** `tests/core/test_verdicts.py`, `test_no_old_agents_reply_is_risked_in_a_rollout_that_is_first_heard_of_after_a_restore`.
