# verl passes over the agent if rows have `agent_name`

**Found by** a model testing the trainer adapters from outside.

**How it showed.** The agent ran 0 times, and verl's own loop ran.

**Cause.** The adapter set only the default loop.

**Fix.** Its worker runs the agent on every row.

**Cost.** A dataset cannot send some rows to verl's own loops.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_runs_the_agent_on_every_row_and_rewards_each_rollout_for_its_last_answer`.
