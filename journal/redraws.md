# Counting redraws across calls

**The problem.** `restarts` counted only the tries inside one call. In directed runs, a reply that was drawn again after its host's death, and one after a restore, both had 0.
Long generations are the likeliest to be lost so, and the trainer could not see that bias. Both now have 1.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is it counted? | As a call arrives, so that the number is in its row | When samples are read. Checkpoints and archives lack the abandoned calls |
| How many did a lost call begin? | Its worker says, as it settles. With no word, one, unless it is still at the gate | Reading it from the cause. `client_left` is the same at the gate and at the model, and one 503 may stand for four tries |
| Who inherits? | One equal call, its retry first | Every equal call, or the first. Eight samples lost with a host would count 64, or eight for one of them |
| What does a checkpoint keep? | The digest and count of each request that had begun and that it lacks | What happened after it too. A restore discards those replies whatever their length |

No rejected option was built. A call that is simply delivered adds no fact to the log.

**What is left.** A retry that arrives before its first try's worker has reported counts that try as one, though it may have been none or several.

## What counts

| A lost generation counts if it | For |
| --- | --- |
| Failed, may have hidden a tool call, or was aborted and could not go on | The same call |
| Was abandoned with nothing sent, as after a timeout or a worker's death, and was not adopted | Its retry, or else one equal request with no other key |
| Was under way at a checkpoint, or its reply was unconfirmed there | One equal request after a restore or a rewind |

A generation that goes on from its saved tokens is not lost. A call whose worker has not reported on it counts as one generation. A request that differs inherits nothing.
