# verl's reward function gets an empty answer

**Found by** a model testing the trainer adapters from outside.

**How it showed.** After a side call of 200 words, `solution_str` was empty for 8 of 8 rollouts.

**Cause.** verl pads a rollout's samples to one width, and then counts the last one's response from the padded end.

**Fix.** The adapter's worker scores the last sample alone.

**Cost.** A reward manager of one's own no longer sees the earlier samples.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_runs_the_agent_on_every_row_and_rewards_each_rollout_for_its_last_answer`.
