# A window whose replies recur drops a reply that was read, or trains on one that was not (partly open)

**Found by** a model checking a record of clients' requests, and then shown on real processes by another.

**How it showed.** An agent sent only its last turn or two, and said "go north" several times. After a restore its last reply was `left_behind` though it had quoted it, or was trained on though it had not.

**Cause.** Equal replies were told apart by the replies before them. A window's replies can be all that an early call had, so that call won.

**Fix.** A reply with no tool calls is also known by the turn that it answered, which comes first. Then a call that is left behind loses to one that is not.

**Still open, with no fix possible.** If the window's replies recur and those turns are pruned too, the agent that read the last reply and the one that did not send the same request.

**Cost.** None in storage: the digest takes the place of that of no tool-call ids.

**Test.** `tests/core/test_changed_histories.py`, `test_so_does_a_window_whose_replies_recur`. The test after it has the two runs that look the same.
