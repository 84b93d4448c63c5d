# A resumed job got samples past its `max_length`

**Found by** an outside tester, a model.

**How it showed.** A trainer that had died on a long sample got it again at each resume.

**Cause.** A restored rollout keeps the bound that it began with, and no result's length was checked.

**Fix.** A longer result starts its task again, and spends no try.

**Test.** `tests/trainers/test_guards.py`, `test_a_restored_rollout_that_outgrows_the_new_max_length_starts_again_for_free`.
