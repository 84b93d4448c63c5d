# Samples

**Decision:** the shard gives a rollout's outline in one step, and a worker builds the samples from the stored deltas, one
at a time. Times were measured on a shared 32-core machine at a load average above 100. Options with no number were argued.

## Where to build them

A rollout of 330 turns and 80,000 tokens is one sample of 1.8 MB, but its prompts add up to 139 MB of JSON.

| Option | Verdict |
| --- | --- |
| In the client, from rows with tokens | Measured: 139 MB, 0.72 s and 165 MB more in the worker. Every language would need the rule again |
| In the keeper | Its event loop confirms every call of the shard |
| At `finish`, and stored | A second copy of the tokens, which a late ack or a restore makes wrong |
| **In a worker, from deltas** | Measured: 1.8 MB, 0.10 s and under 1 MB more |

The worst case is a split at every turn: 330 samples and 232 MB. It took 1.4 s and 2 MB, and `/healthz` on that worker
waited 41 ms at most. A call's tokens are let go once no call to come needs them.

The listing of calls could not be reused, because its pages divide a rollout. Whether a call is left out depends on the
others, so two pages read at different moments could keep both of two equal calls, or neither. Rows never change, so only
the outline has to be atomic.

## Who trains on a shared prefix

The first child to extend a call inherits it. Giving it to the longest branch, or to the one with the acked last call,
would move trained tokens between samples while a rollout grows. In the other branches those tokens have a logprob of 0,
so that a sum over a sample needs no mask.

## "Delivered after it"

Of two equal calls that nobody quoted, the later is kept. We first numbered deliveries as they reached the shard. That
was a wrong guess: a client can read a reply, ask again and get the second before the worker has noticed the first one's
acknowledgement. With a stub that takes no time, the wrong reply was kept in 1 of 300 pairs.

Numbering by permission to send gets every such pair right, and gets a reply wrong that was stuck in a full buffer while
its twin went by. So a delivery dates from its permission, unless the worker saw it wait for room, or still unacknowledged after 0.25 s.
The wrong reply was then kept in 0 of 2,000 pairs. That is weak evidence for so rare a race, so a transcript test pins
the order. A reply whose packet is lost for less than 0.25 s while a whole twin goes by still counts as the earlier.

## The same answer after a restore

"Has a child" is recomputed by a restore from the checkpoint's rows, so it cannot stand for "was quoted": a quote by a
carried call would vanish, and a later one would change the checkpoint's samples. Each call keeps the first epoch in
which it was quoted, as it does for acks. That and the order of delivery are folded from facts that the log already had.

## Following

| Option | Verdict |
| --- | --- |
| List the rollouts, and subtract those seen | Scans history on every poll |
| A queue with acknowledgements | Its state would have to be checkpointed and restored with the trainer's |
| A list of endings for each timeline | A restore leaves the saved cursor meaningless, and the rollouts that had ended unread are lost |
| **One list in each shard, across timelines** | The cursor is a place in each list. Endings that a restore undid are skipped |

Crossing a restore needs the new timeline's number. Going on silently would suit a trainer that had gone back to its
checkpoint, and would leave one that had not with gradients from rollouts that no longer exist.

Every read of a shard costs a log entry, which proves that its leader still leads. A waiting follower polls ten times a
second, so after the first round a shard with nothing new says so without one. Measured: the logs grew by 0 bytes in 5 s
of waiting, and a rollout arrived 72 ms after `finish` at the median.

## Export

Free-form values are JSON texts and missing texts are empty, because `datasets` fixes each column's type from the first
10 MB. Peak memory was 299 MB for Parquet and 139 MB for JSON Lines, at both 100 and 500 samples.

A test with long samples failed in `datasets`: with pyarrow 27.0.0, lines of 64,000 tokens load and lines of 80,000 do
not, whatever its `chunksize`. That release also rejects `-Infinity`. Releases 21 and 26 took both. So the dependency
excludes 27.0.0, and JSON Lines holds only finite numbers.

## Checking them in the drill

Having every agent compute the stub's tokens would add to the load that is being timed. The agents' requests follow from
the seed, so the check plays them again afterwards. For the default drill, checking the whole record takes 2 s, with 585
samples and 5.3 million tokens.

## Finer rules of samples and the feed

| Field | Meaning |
| --- | --- |
| `restarts` | How many generations of this reply were [begun and lost](../docs/reference/samples.md#spans). A long one is likelier to be lost, so restarted replies tend to be short. |

A call that 0.2.0 or an earlier release recorded has null for `restarts`, and its `sampling` lacks what token-in mode added.

### Restarts

A generation counts as lost if it failed or [could not go on](../docs/reference/engines.md#after-an-abort), if its call was abandoned and not adopted, or if it was under way at a checkpoint that was then restored.
The count passes to the retry, or to one equal request. A generation that goes on from its [saved tokens](../docs/reference/saved-tokens.md) is not lost.

A request for samples may have `unproven=train`, which trains on `unproven` replies at your own risk, with `socket` as their proof. It counts only for rollouts that no restore or rewind has touched.
It never adds a reply that came after the last proven one, in a rollout that was cancelled or had a `last_call`.

While a shard is dead, it logs a warning and gives the other shards' rollouts. With `wait=False` it stops only once every shard
has been read, and raises `Unavailable` if one stays silent for the client's timeout. So does `endings`.
