# Pins stayed behind in an archive that was away

**Found by** an outside tester, a model.

**How it showed.** Two checkpoints were loaded from an old archive, which was then unmounted. After the restore, the count deleted the pinned one from the new cluster and its archive.

**Cause.** Only the restore read the pins, and it took a failure for "none".

**Fix.** [The load takes them](../where-a-run-stands.md#what-a-pin-names), and fails if it cannot.

**Test.** `tests/archives/test_lineage.py`: `test_a_load_takes_the_pins_of_an_archive_that_is_away_by_the_restore`, and the model's `move`.
