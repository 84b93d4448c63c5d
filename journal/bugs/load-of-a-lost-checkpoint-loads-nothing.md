# Loading a lost checkpoint answers 200 and loads nothing

**Found by** a model testing the operator's tools from outside.

**How it showed.** After `recover --accept-loss` a checkpoint was `checkpoint_lost`. The manual says to load it. That exited 0, and the restore still
failed.

**Cause.** A load that found the checkpoint's record did no more.

**Fix.** It checks the metadata, the seals and every row. If any is lost it loads the checkpoint whole, and only then replaces the record.

**Cost.** Loading a checkpoint that the cluster has reads all its rows.

**Test.** `tests/archives/test_done.py`, `test_a_load_brings_back_a_checkpoint_that_the_ledger_has_lost`.
