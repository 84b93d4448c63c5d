# A refusal in a pause costs the restored rollout its last reply

**Found by** a model testing budgets and restores from outside.

**How it showed.** An agent's third request got `budget_spent` in a pause, before its snapshot. The live run trained on two replies, and the restored run on one. A model server's 400 in a hold did the same.

**Cause.** That request was the only proof of the second reply, and belongs to the next epoch. The snapshot had an agent that would never send it again.

**Fix.** Any error but a 410 or a 503 waits like a reply, until the pause in which its request came is over, or its rollout's hold. The restored agent then asks again.

**What failed.** A model testing the first fix from outside found two faults. An error became a 503 after 29.5 s, so a long hold spent an SDK's retries. It now waits for `hold_limit_s`, and then ends the hold.
And it waited for a hold that was itself waiting for the agent's next call. No snapshot has begun then, so it now passes.
Another model found that it outlived a restore. It now becomes a 410.

**Cost.** Such errors come later. While a roll is open, each takes a question to its shard.

**Test.** `tests/cluster/test_held_refusals.py`.
