# verl leaves a rollout with no call out of its group

**Found by** a model testing the trainer adapters from outside.

**How it showed.** The other rollout's advantage was its raw reward, 4.0, in place of 0.707.

**Cause.** It had no row.

**Fix.** It gets the stand-in row that TRL and slime have, with nothing to train on.

**Cost.** None.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_runs_the_agent_on_every_row_and_rewards_each_rollout_for_its_last_answer`.
