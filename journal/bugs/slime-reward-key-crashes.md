# slime with `--reward-key` crashes at an agent's own reward

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** `TypeError`, once the batch had run.

**Cause.** The adapter stored a bare number.

**Fix.** It goes under the key for training or evaluation.

**Test.** `tests/trainers/test_slime.py`, `test_an_agents_reward_goes_under_the_jobs_key`.
