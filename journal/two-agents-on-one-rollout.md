# Two agents on one rollout, and a second ending

**The problem.** A trainer gave the eight agents of a group one rollout id, each with its own key. It got eight samples with one agent's reward, and no error.
In a rollout's first life keys were not told apart, since an agent may make one for each sub-agent, or for each call.

| Option | Verdict |
| --- | --- |
| Tell all keys apart in the first life too | It removes a special case. But a sub-agent with its own key would be masked, and so would every reply of an agent that makes a key for each call and names no last call |
| Refuse the second agent's first request | A trainer that starts a crashed agent again, under a new key, would get an error where it can have the right answer |
| 409 at `finish` until it names a `key` | `last_call` already says which agent it was |
| **Tell a key apart once it opens with the very request that another key opened with** | Chosen |

The rules for samples already handle several agents in a life, so they did not change. A request with no parent keeps its key's random part, and a branch lists the keys that began it again.
An earlier request that failed does not count, so a client may retry with a fresh key. Agents that share one key still look like one agent's threads.

At first `one_agent` overruled this, and the guide and `Runner` always send it. A record of real clients showed that: the tests had left it out. It is now ignored where two agents began the rollout.

**A second ending.** A second `finish` or `cancel` with another `last_call` acked that reply, which changed samples that a reader might already have. It now gets 409 `already_ended`.
An earlier try at this was undone because the simulator failed. Its trainer does end rollouts twice: 179 times in 1,200 seeds with other replies named. The oracle now allows that refusal only where another ending exists.

**A key that a rewind refused** was served again after a restore, unless the new agent had called by the checkpoint. The refusal lived only in the rewind's fact, which a restore does not copy.
It now raises the life before which keys are refused, and checkpoints and archives keep that.
