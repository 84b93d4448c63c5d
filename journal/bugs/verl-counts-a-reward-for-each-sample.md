# Except under GRPO, verl counts a rollout's reward once for each of its samples

**Found by** a model reading the manual's warnings.

**How it showed.** A rollout with three samples moved its group's baseline three times as far.

**Cause.** verl picks one sample of each rollout only for GRPO.

**Fix.** The adapter sends the other estimators that compare a group down the same path. Those that work by token within a group, and unknown ones, stop the job at a rollout with several samples.

A second tester broke the first fix. It sent OPO that way too, which then weighed a rollout by its last sample's length. OPO's baseline was right by sample.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_drops_no_prompt_of_a_dead_actor_and_counts_an_agents_reward_once_in_its_group`.
