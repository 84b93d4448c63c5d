# An archive never heard that a name was pinned again

**Found by** an outside tester, a model.

**How it showed.** A pin named a checkpoint that an earlier pin had let go, while an archive was away. A later prune there removed it.

**Cause.** The names were only in the request.

**Fix.** [The run's record keeps them](../where-a-run-stands.md#what-a-pin-names), and each report carries them.

**Test.** `tests/archives/test_lineage.py`: `test_an_archive_that_has_missed_a_pin_hears_its_names_with_the_next_save`.
