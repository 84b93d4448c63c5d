# An agent with forks was saved with its final reward and its first turns

**Found by** an outside tester, a model.

**How it showed.** The resumed job gave the reward of six turns with two of them.

**Cause.** A rollout that was cut with its forks, with no snapshot, passed for one that had ended before its turn.

**Fix.** A roll notes each task whose turn has come, and saves only what that turn gave.

**Test.** `tests/trainers/test_guards.py`, `test_an_agent_that_was_cut_with_its_forks_is_not_saved_with_a_later_outcome`.
