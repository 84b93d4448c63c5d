# A child's old agent is served if it has compacted its token ids

**Found by** the outside record, at seed 3826.

**How it showed.** Twice in 13,671 requests, an old agent of a forked rollout quoted a discarded reply, and got 200 in place of 410. The link that was checked was `unresolved`, and no such reply was trained on.

**Cause.** By reading: [an earlier fix](a-child-is-refused-its-own-history.md) took any history of ids that is shorter than a child's prefix for a part of that prefix. Both agents had begun again from a short prompt.

**Fix.** That holds only if an ended life of the child had another prefix.

**Still open.** It also holds if a restore has freed the child's id, since a grave does not say where that child was forked, and ids have no steps to compare.

**Test.** `tests/core/test_forks.py`, `test_a_childs_discarded_ids_are_refused_though_they_are_fewer_than_its_prefix`.
