# `archive verify` passed over a rotted list of doomed files

**Found by** a model testing archives from outside.

**How it showed.** A killed prune's list had a flipped bit, which [makes the next save write everything again](rotted-doomed-list-stops-every-save.md). `verify` said that all was sound.

**Cause.** It read only what a load reads. The notes of pruned checkpoints were passed over too.

**Fix.** With no checkpoint named, it reads every list and note, names the damaged ones with what to do, and exits with 1. It deletes nothing, since the prune may yet wake.

**Cost.** One read for each note, 32 at a time.

**Test.** `tests/archives/test_pruning.py`, `test_verify_names_a_damaged_file_that_a_prune_left`.
