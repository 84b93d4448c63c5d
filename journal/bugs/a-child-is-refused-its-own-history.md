# A child with a freed id is refused a part of its own history

**Found by** a model testing the ledger's rules from outside.

**How it showed.** A child was forked at x, a restore freed its id, and it was forked again at a later reply. Its request for a summary of the history up to x got 410 `discarded_history`.

**Cause.** The first child's prefix counted as a discarded reply, in its branch or in its grave.

**Fix.** A history that may be part of the present prefix is served, as `unresolved`.

**Test.** `tests/core/test_forks.py`, `test_a_child_is_served_a_part_of_its_history_at_which_its_id_was_once_forked`.
