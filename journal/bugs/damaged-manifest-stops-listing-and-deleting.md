# One damaged manifest stopped `archive list`, and the deletion of pruned checkpoints

**Found by** a model reading the code.

**How it showed.** `archive list` printed only the error, and every pruned checkpoint stayed `not_saved` although a sound newer one was there.

**Cause.** Both read all manifests as a prune does, which must stop at the first that is damaged.

**Fix.** They pass over damaged ones. `list` names those and exits with 1. `verify` goes past an unreadable file too. An export of the newest checkpoint still stops, since the damaged one may be it.

**Cost.** None.

**Test.** `tests/archives/test_custody.py`, `test_a_listing_goes_past_a_damaged_checkpoint_and_names_it` and `test_a_pruned_checkpoint_goes_only_for_a_newer_one_that_is_sound`.
