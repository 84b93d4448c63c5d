# A restore forgets that a rollout's first calls were admitted

**Found by** a model that checked its record of clients' requests.

**How it showed.** Two first calls were generating at a checkpoint. After a restore, one spent the budget, and the retry of the other got `budget_spent`.

**Cause.** A restore and an archive kept open requests only for a rollout that had a row.

**Fix.** They keep them for every rollout that has begun.

**Test.** `tests/core/test_restored_agents.py`, `test_a_first_call_that_was_open_at_the_checkpoint_is_served_past_the_budget`.
