# A restored roll gives old weights a newer bound

**Found by** a model testing the labels of restored rolls from outside.

**How it showed.** A frozen server missed two updates and the roll's opening. After the restore, its tokens of version 3 had a null version with `since` 5.

**Cause.** Any version that nobody gave at the opening was taken for a later one.

**Fix.** The roll notes that some servers gave a version and another did not, or that none answered. Such tokens then get no `since`, even if their call began before the opening.

**Cost.** They still lose their true label. In such a roll, tokens of newer weights have no bound either.

**What failed.** The first fix missed a call that waited from before the opening, and a server that was the only one.

**Test.** `tests/engines/test_restored_rolls.py`, `test_weights_get_no_bound_if_a_server_did_not_say_at_the_opening_which_it_had` and `test_a_silent_server_may_have_any_version_unless_the_others_name_none`.
