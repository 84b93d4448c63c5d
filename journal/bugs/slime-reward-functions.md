# slime's reward functions crash, or reward a rollout's samples apart

**Found by** a model testing the trainer adapters from outside.

**How it showed.** `--custom-rm-path` with its documented signature, and `--group-rm`, died with `AttributeError`. With `reinforce_plus_plus`, a right rollout's
samples got 0, 0 and 1.

**Cause.** When a generate function returns a list, slime passes the reward function a list, even an empty one, and rewards each sample by itself.

**Fix.** The adapter stands before the job's function. It scores the last sample, in a list or else alone, and gives all the same reward. `--group-rm` is
refused at the start.

**Cost.** A function for one sample is first called with a list, and fails. slime's sources were run only in its `generate_rollout_async`.

**Test.** `tests/trainers/test_slime.py`, `test_the_jobs_reward_function_rewards_a_rollout_as_a_whole`.
