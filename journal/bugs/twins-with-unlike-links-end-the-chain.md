# Equal draws with unlike links end the chain of proofs

**Found by** a model testing the ledger from outside.

**How it showed.** A memory image drew two turns twice each, with equal replies. All 12 replies before them were masked.

**Cause.** A request proves what all of its candidates show. One was verified to its parent. The other came after that parent's twin, and so showed only the call before both. They had nothing in common.

**Fix.** A verified candidate also shows its parent's parent.

**Test.** `tests/core/test_lookalikes.py`, `test_equal_draws_with_a_verified_and_an_ambiguous_link_keep_the_line_before_them`.
