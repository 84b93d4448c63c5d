# verl's group filter stops the job at an agent's own reward

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** verl raised that finished groups lacked the metric.

**Cause.** Only a reward function supplied it.

**Fix.** The agent's reward is also that metric.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_drops_no_prompt_of_a_dead_actor_and_counts_an_agents_reward_once_in_its_group`.
