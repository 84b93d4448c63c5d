# After an accepted loss, a save took blocks over from a lost checkpoint

**Found by** a model testing the operator's tools.

**How it showed.** The ledger was put back from a backup and recovered, and the trainer went on with no restore. Its next checkpoint listed a rollout as live. The saved copy,
which `archive verify` found sound, had it as finished with the lost reward. If a call had been lost, the save failed with `checkpoint_lost` instead.

**Cause.** A save reuses each block that has not changed since the newest saved checkpoint. A block whose change the loss took back looked unchanged, and the digests cover only rows.

**Fix.** A shard's blocks are reused only if it still has that checkpoint's seal, at the same position and with the same digest. Otherwise they are read again. Rows are still shared.

**Cost.** One more request to each shard in a save.

**Test.** `tests/archives/test_done.py`, `test_a_save_takes_nothing_over_from_a_checkpoint_that_the_ledger_has_lost`.
