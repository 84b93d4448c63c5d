# An agent with a window gets 410 for a reply of its own timeline

**Found by** a model testing the core from outside.

**How it showed.** It was started afresh after a restore, came back to its first state and made the discarded move. Its window was then the discarded call's whole history.

**Cause.** A history that only discarded calls matched always got 410.

**Fix.** It is served as `unresolved` if a call of this timeline, with a longer history and no child, gave that reply to that last turn. So it is if that call answered the very same turns, and
the harness trimmed its reply.

**Cost.** An old agent gets through in that one case. Its line is still left behind at `last_call`.

**What failed.** The first fix compared only the last reply and turn, and a tester's old agent got through with its whole history once "pytest" recurred. The earlier replies must now agree too.

**Test.** `tests/core/test_changed_histories.py`, `test_a_discarded_history_is_served_only_if_this_timeline_had_one_that_ends_so`.
