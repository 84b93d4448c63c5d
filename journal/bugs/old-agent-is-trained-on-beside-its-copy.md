# An agent that outlives a restore is trained on with its restored copy's reward (partly open)

**Found by** a model running the known bugs on real processes.

**How it showed.** An old agent with no reply since the checkpoint was served beside its copy. So was one that was past the checkpoint, in a cluster that was loaded
from an archive. The rollout's samples trained on their replies.

**Cause.** No single request tells. The first is what the restored agent would send. The second is what a restored harness sends that adds a turn of its own,
so a 410 would end that one's rollout.

**Fix.** The trainer's `last_call` says which line earned the reward. At the ending, `core/shard/inference/stale_agents.py` leaves behind a line that contradicts it: one that
answers a tool call from before a restore with other results, or one that goes on from an archive's history with a reply that this cluster never gave.
The second kind is marked as it arrives, and archives carry the mark. For it, the latest ack stands in for a missing `last_call`.

**Cost.** A restored agent that really explores two results of one tool call, or makes a side call with a made-up reply, must ack that line to train on it. The old
agent is still served, and is trained on in a rollout that is live or has no `last_call`. So is one whose tool gave the same results, or whose observations are user turns.

**What failed.** Working out the second kind at the ending missed a rollout that had moved cluster again, which is where `rollbook drill run new-cluster` fails.
Leaving out every other line from the restored call would catch those too. It was not built, since a fork or a side call sends the same bytes and must be trained on.

**Test.** `tests/core/test_survivors.py`, whose last test is expected to fail, and `tests/archives/test_deleting.py`,
`test_an_old_agent_that_is_past_the_checkpoint_is_not_trained_on`.
