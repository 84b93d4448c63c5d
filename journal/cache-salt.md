# A cache salt for each rollout

**The problem.** An engine that is paused with no abort keeps its prefix cache through a weight update. On a mock that keys its cache as vLLM does, rollouts begun under
two later versions and after a restore all read the system prompt that the first version had cached. Their samples named only the new weights.

| Salt from | Why not |
| --- | --- |
| The version at each call | Every live rollout would fill its whole history again at each update, which is what such a pause is meant to avoid |
| The rollout's id | No two rollouts would share a prompt, even in one group |
| The version alone | After a restore, or in the next cluster, the same name is given to other weights |
| The first version that a worker saw for the rollout | A rollout's calls go to any worker, so it would change salt as it moved |
| The version in the engine's answers | It is not known until the first call has been answered |
| **The cluster, timeline and trainer's version at the rollout's first call, kept by its shard** | Chosen |

None of the others was built, and nothing was timed. A restore or a rewind does not copy the salt, so the rollout takes the present one.

The salt goes out as a last buffer after the request's bytes, where each generation is sent. So it needs no parse and no copy, and each piece of a reply that goes on after an abort has it.
An agent's own salt is taken out while its request is parsed, and hashed in. Leaving it would give two equal keys, and joining the two could pass an engine's limit on length.

**The cost.** One small fact for each rollout. A shared prompt is computed once more on each server after each update, and a resumed rollout's history once.

**What is left.** A trainer that never calls `set_weights` has one salt for each timeline. A count of tokens is no call, so it has no salt and reads none of its rollout's cache.
