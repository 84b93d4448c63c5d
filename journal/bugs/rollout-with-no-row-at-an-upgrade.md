# After an upgrade from 0.2.0, checkpoints are wrong about a rollout that had no row

**Found by** a review by a model, and by a model testing upgrades from outside.

**How it showed.** A rollout's first call was open when 0.2.0 stopped. A checkpoint did not list it while its retry was generating. A roll never held
it, and yet listed it to resume if it was answered meanwhile.

**Cause.** Folding the old log noted that the rollout had begun, but did not count it as unended. So no later arrival added the fact that does both.

**Fix.** An arrival adds `Began` whenever its rollout is not counted. In a roll that puts it outside.

**Cost.** None.

**Test.** `tests/core/test_restored_agents.py`, `test_a_rollout_whose_first_call_an_earlier_release_left_open_is_listed_once_it_asks_again`.
