# Verifying an archive failed beside a prune

**Found by** a model testing archives from outside.

**How it showed.** `archive verify` exited with 1 on a sound archive, and checked none of the rest.

**Cause.** A name that it had listed was gone.

**Fix.** It passes over one that is no longer listed, while others are.

**Test.** `tests/archives/test_pruning.py`, `test_verify_passes_over_what_a_prune_drops_meanwhile`.
