# A restored agent's new side call drops all its earlier ones

**Found by** the simulator, and by a model checking a record of clients' requests.

**How it showed.** Replies that agents had read were `left_behind` once the restored agent began any new thread, or retried one that was open.

**Cause.** All roots count as having one parent, and nothing quotes a one-turn side call.

**Fix.** A root is spared if the checkpoint proves a reply that was delivered after it, since the agent's process was running then. The same goes if
the restored agent quotes such a reply with no replay, before or after it begins the new thread. The retry of an open request
[leaves nothing behind](open-request-taken-for-an-older-snapshot.md).

**Still open.** A side call that came after the last reply that the snapshot is known to have is still dropped by a new root. An agent that read it and
starts another sends the same as one that never read it and asks again with a new time in the prompt. We considered sparing it once the restored agent
has had any new reply, and did not: a second thread that first reruns a slow tool would then have its unread reply trained on.

**Cost.** If one rollout spans several sandboxes, and one is frozen long before the others, its unread first reply is now trained on. The first quote
of each restored thread looks through its rollout's calls once.

**Test.** `tests/core/test_verdicts.py`, `test_a_side_call_stays_if_the_agent_read_a_later_reply` and the three after it. The last of those has the
two runs that look the same.
