# A child's old agent is served if it has compacted its token ids

**Found by** the outside record, at seed 3826.

**How it showed.** Twice in 13,671 requests, an old agent of a forked rollout quoted a discarded reply, and got 200 in place of 410. The link that was checked was `unresolved`, and no such reply was trained on.

**Cause.** By reading: [an earlier fix](a-child-is-refused-its-own-history.md) took any history of ids that is shorter than a child's prefix for a part of that prefix. Both agents had begun again from a short prompt.

**What failed.** The excuse was kept only for a child whose ended life had another prefix. A tester then got 410 for a part of a child's own prefix, once a discarded draw equalled it, and still got 200 after two rewinds. Ending a right agent is worse than serving an old one unresolved, so that was undone.

**Fix.** A fork now keeps four bytes for each way to quote each reply of its history, and only those are excused. That also ends a second case: a parent too long to keep its first steps had every discarded history of messages excused.
Not tried: have the worker, which has the prefix's tokens, compare them. Without that, a discarded draw that equals text which the parent's harness wrote, and no reply, still gets 410, [unless the request is from the child's present agent](a-child-is-refused-its-harnesss-text.md).

**Test.** `tests/core/test_forks.py`, `test_a_childs_discarded_ids_are_refused_though_they_are_fewer_than_its_prefix`.
