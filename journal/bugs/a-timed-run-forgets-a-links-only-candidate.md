# A timed run called a whole sample broken

**Found by** `tests/drill/test_scale.py`, once, on a busy machine.

**How it showed.** After a restore, `drill scale` reported `sample is no longest run` for two samples that were right.

**Cause.** The checker's. A turn that is done again after a restore can have an `ambiguous` link with one candidate, and its sample goes on through that. A timed run decodes rows in bulk, which dropped the candidates, so the checker saw a break there.

**Fix.** The record's `Link` keeps the only candidate, however a row is read.

**Test.** `tests/drill/test_scale.py`, `test_a_row_that_is_read_in_bulk_keeps_its_only_candidate`.
