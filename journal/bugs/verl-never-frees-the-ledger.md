# With verl, the ledger never frees its disk

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With `max_actor_ckpt_to_keep=2`, 6 checkpoints held 20 of 24 rollouts after 6 steps.

**Cause.** verl removes only an old step's weights, so its `rollbook.json` stayed.

**Fix.** After each save, the adapter removes the file of every step that has no `actor`.

**Cost.** A step whose weights are moved away and back starts its unfinished tasks again.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_runs_the_agent_on_every_row_and_rewards_each_rollout_for_its_last_answer`.
