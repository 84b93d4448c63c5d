# After a restore, a link is verified to an equal call that its agent never had

**Found by** the simulator, whose oracle then excused it, and shown on real processes by a model.

**How it showed.** A request had two equal replies, and a restore discarded the second. The agent that had the second went on, and was `verified` to
the first.

**Cause.** Discarded matches were dropped whenever one present call matched.

**Fix.** A quote that was ambiguous before the restore stays so, in chat and in token ids, until this timeline has sent the surviving reply. A 410 is
impossible, since the restored agent sends the same bytes. The oracle now excuses only a link to an equal reply that was sent in a timeline without
the true parent. That one has to be verified, or a deterministic model would get no link for any turn that is done again.

**Cost.** A restored agent's first link is `ambiguous` too if its parent got a twin after the checkpoint. The drill's check of links now allows that.

**Test.** `tests/core/test_quotes.py`, `test_a_restore_does_not_decide_between_equal_replies`.
