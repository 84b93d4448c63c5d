# A restored agent's new side call drops all its earlier ones

**Found by** the simulator, and by a model checking a record of clients' requests.

**How it showed.** Replies that agents had read were `left_behind` once the restored agent began any new thread, or retried one that was open.

**Cause.** All roots count as having one parent, and nothing quotes a one-turn side call.

**Fix.** A root is spared if the checkpoint proves a reply that was delivered after it, since the agent's process was running then. The retry of an
open request [leaves nothing behind](open-request-taken-for-an-older-snapshot.md). A side call that came after the last proven reply is still dropped
by a new root: an agent that read it and starts another sends the same as one that never read it and asks again with a new time in the prompt. For the
same reason a quote that comes only in the pause counts from the next checkpoint.

**Cost.** If one rollout spans several sandboxes, and one is frozen long before the others, its unread first reply is now trained on.

**Test.** `tests/core/test_verdicts.py`, `test_a_side_call_stays_if_the_agent_read_a_later_reply`.
