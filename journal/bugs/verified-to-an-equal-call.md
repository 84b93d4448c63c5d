# After a restore, a link is verified to an equal call that its agent never had

**Found by** the simulator, whose oracle then excused it, and shown on real processes by a model.

**How it showed.** A request had two equal replies, and a restore discarded the second. The agent that had the second went on, and was `verified` to
the first.

**Cause.** Discarded matches were dropped whenever one present call matched.

**Fix.** A quote that was ambiguous before the restore stays so, in chat and in token ids, until this timeline has sent the surviving reply. A 410 is
impossible, since the restored agent sends the same bytes.

**Still open, with no fix possible.** If the restored agent does a turn again and gets the same reply, an old agent's quote of the discarded one is verified
to the new call. The two agents send the same bytes, so only a URL that names the timeline stops the old one. Answering `ambiguous` to both would leave
a deterministic model with no link for any turn that is done again. If the new reply was in doubt, that quote also makes it a row. The oracle counts both as `equal_parent`.

**Cost.** A restored agent's first link is `ambiguous` too if its parent got a twin after the checkpoint. The drill's check of links now allows that.

**Test.** `tests/core/test_quotes.py`, `test_a_restore_does_not_decide_between_equal_replies`. `tests/sim/test_known_bugs.py`,
`test_a_link_names_the_one_of_two_equal_calls_that_its_agent_had`, has the two runs that look the same.
