# Weights that the run had gone back from passed `max_lag`

**Found by** an outside tester, a model.

**How it showed.** After `set_weights` went from 5 to 3 and on to 5, a slow group came with tokens of the first step 5.

**Cause.** Only a version beyond the present step showed that weights were discarded, and versions come again.

**Fix.** Going back releases every group under way, and every restored task that has not been started. So no later save has them either. Groups that had met only earlier weights run again too, which costs time.

**Test.** `tests/trainers/test_guards.py`, `test_no_group_has_discarded_weights_though_their_version_has_come_again`.
