# The examples cannot start after a kill in their first checkpoint

**Found by** a model that killed the examples at random moments.

**How it showed.** Each start died of `busy` until the dead trainer's attempt reached its limit, 10 minutes for a roll. One agent outlived its trainer
and retried for ever.

**Cause.** Only a restore ended a dead trainer's attempt, and there was nothing to restore yet. The agent read its parent's id after that had died.

**Fix.** The examples and the guide's `begin` abort any open attempt. The rolling example takes a roll before its first agent, and tells each agent
its own id.

**Cost.** None.

**Test.** `tests/samples/test_example.py`, `test_it_starts_after_a_trainer_that_died_in_its_first_checkpoint`.
`tests/samples/test_rolling_example.py`, `test_it_starts_after_a_kill_in_its_first_roll_and_after_one_that_follows_a_load`, which also covers a cursor
that a load has made invalid. `tests/docs/test_trainers_guide.py`, `test_a_trainer_that_dies_in_its_first_checkpoint_begins_again`.
