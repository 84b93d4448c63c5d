# A reply that was stuck for a moment counts as delivered before its twin

**Found by** the model that wrote the rule, by argument.

**How it showed.** In the simulator, a reply waited 0.2 s for room while an equal one went by. Neither was quoted, and the one that arrived first was trained on, against the rule.

**Cause.** A delivery dated from its permission unless it took over 0.25 s, which is what a delayed acknowledgement may take.

**Fix.** A client that has acknowledged all that it was sent, and has no room for the rest, is not delaying an acknowledgement. Such a reply now dates from its outcome,
however short the wait. A packet that is lost for under 0.25 s still looks like a lost acknowledgement. Either way the rule only guesses which of two replies an agent
used: see [what no server can tell](unread-reply-that-nothing-tells.md).

**Cost.** If such a client reads on, asks again and is answered before the worker's next look, within 16 ms, its first reply now counts as the later.

**Test.** `tests/sim/test_held_replies.py`, `a_reply_is_stuck_for_a_moment_while_an_equal_one_goes_by`.
