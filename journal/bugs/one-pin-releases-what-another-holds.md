# One pin released what another held

**Found by** an outside tester, a model.

**How it showed.** `pin("step-", names)` removed a checkpoint that `pin("step-best-")` was to keep.

**Cause.** Any release outweighed every pin.

**Fix.** Each pin lets a checkpoint go by itself, and it stays until all that cover it have. A pin lets no other run's checkpoint go, and holds those that it names outside its prefix.

**Test.** `tests/archives/test_lineage.py`: `test_a_pin_keeps_what_another_lets_go`, `test_a_pin_lets_no_other_run_s_checkpoint_go` and `test_a_branch_holds_the_checkpoint_of_its_parent_that_it_names`.
