# Going on before the decision

## The problem

A commit is decided only once every held reply has an outcome. One client that acknowledges nothing makes that 10 s, and a fleet of 40,000 will usually have one.
Calls flowed meanwhile, but the trainer stood still, forks and rewinds got 503, and shards synced every command by itself.

## Options

| Option | Verdict |
| --- | --- |
| Give the silent client less time (argued) | A client that stayed, and whose acknowledgement was lost in the wave, would no longer be a row |
| Decide without it, and add it later (argued) | The checkpoint would change |
| The client commits in a thread (argued) | The blocking client holds nothing between requests, and a trainer that died would lose the checkpoint |
| The answer carries the weights, and the repeat sends them back (argued) | It needs no write, but a repeat by name alone would store the next step's weights |
| **Store the release, answer, and let the same commit run on** | One write. The votes, seals and decision are as they were |

The release fixes the checkpoint's weights. Everything else that a trainer can do was already dated by the epoch, but for forks and rewinds, which now go to the next one.
Workers reopen when they see the release in the record, so the answer waits for none of them. A starved host then delays only its own calls, and the decision.

**What we had wrong.** At first the release stored nothing of the commit's contents. [A bare commit could then win](bugs/bare-commit-overtakes-an-early-answer.md).
The release now has a digest of `metadata` and `without`. A commit with other contents neither seals nor decides, and only waits.

A roll has its weights from its opening. It answers once the shards have its `without`, since every rollout is then past its cut.

**It is off by default,** because a released program deletes its old snapshots once the block has ended. A commit that is waited for stores its release after 1.5 s, for the sake of forks and rewinds.

`each` also no longer waits for the workers' answers to its last batch. Only a request that names no rollout is sent for its answer.

## Measured

With 1,200 rollouts on three hosts, two clients went silent just before each of three commits. The stall was 119 ms at the median and 145 at worst, and other calls waited 109 ms at p99 in the next 3 s.
The checkpoints were durable after 1.4 s at the median and 10.2 s at worst. [Serial rounds](serial-rounds.md#all-together) has the figures with no silent client.

## `Runner`

It always commits this way. `save` waits 1 s for the decision. After that it gives the folder the save before, as after a refusal, and returns. The save goes on under its lock, and writes its file once it is decided, whatever weights have been set since.
Taking the slow commit for a refusal would have been simpler, but a fleet that always has a silent client would then never be saved.

A job's first save has nothing to fall back on, and waits. So do `release` and `fork`, which need the lock. `groups` and `publish` do not.

## What is left

A client that goes silent in a send just before the close keeps its own snapshot waiting for 3 s. A block whose other snapshots take less waits for that.
