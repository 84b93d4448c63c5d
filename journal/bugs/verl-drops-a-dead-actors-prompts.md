# verl drops the prompts in flight if the agents' actor dies during a save

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** The actor was killed while the weights were written. The resumed job never trained on two prompts.

**Cause.** Reporting the error to the dead actor raised, so verl marked the prompts as failed and saved its queue so.

**Fix.** The prompt stays running whether or not the report arrives.

The first fix also stopped the checkpoint if the actor was dead. A second tester showed that verl has deleted the older weights by then, so nothing was left to resume from. That part was taken out.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_drops_no_prompt_of_a_dead_actor_and_counts_an_agents_reward_once_in_its_group`.
