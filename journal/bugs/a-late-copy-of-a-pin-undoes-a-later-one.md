# A late copy of a pin undid a later one

**Found by** an outside tester, a model.

**How it showed.** A host froze with a pin in its socket, and carried it out after a later pin. The count deleted a checkpoint that the later one named.

**Cause.** Nothing ordered pins.

**Fix.** [The run's record orders them](../where-a-run-stands.md#what-a-pin-names), and archives follow the record.

**Test.** `tests/archives/test_lineage.py`: `test_a_late_copy_of_a_pin_is_outdated_only_by_a_pin_of_its_prefix` and `test_a_pin_that_is_overtaken_in_the_archive_puts_back_what_it_has_let_go`.
