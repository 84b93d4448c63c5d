# 410s that never expire

**Decision:** a rollout that nothing needs leaves a grave in each copy's index, and compaction copies all graves forward in bulk.

## The problem

An agent that nobody stopped was served again once the ledger had forgotten why it should not be. A deleted rollout came back to life after 1,400 to
1,600 more on its shard, and was listed to resume. A reply that a restore had discarded got into a sample's prompt after one `keep_last`. Both limits were
documented, and both were wrong answers.

Six days at today's size delete 7.8 million rollouts, or 243,000 for each of 32 shards. Tenfold has ten times that.

## Options

Only the last was built. The first's figures are from [the soak that shortened it](storage.md).

| Option | Verdict |
| --- | --- |
| Keep the tombstone records for ever | At 10,000 a shard, a keeper grew from 94 to 136 MiB, since compaction moves each one by itself. Every listing and save would read them too |
| A set of digests in the shard's summary | 2 MB in every snapshot at today's size, and 20 MB at tenfold, with no room for the replies |
| A Bloom filter | A false positive ends a live rollout |
| Hash buckets, stored as records | Every first call reads a bucket from disk, and the buckets must split as they grow |
| **Keys in the index** | Chosen. No memory, and no part in any listing |

A grave has the timeline and epoch of each deletion, so that restoring an earlier checkpoint frees the id. It must then still know the old replies, since the
old agent may be running beside the new one. So it keeps 4 bytes of each reply's hash chain, and 4 of its id for `previous_response_id`. They are compared only with
that rollout's requests that match nothing else, so a false 410 has a chance of about one in 65 million for each of those.

The index must be something that the log can make again. Before compaction drops the oldest grave's segment, the leader reads them all from its index and
appends them, 500 or 512 KiB at a time. A copy that has them already writes nothing.

## What it costs

One shard's 243,000 graves of 33 calls, with the real index, on a busy machine:

| | |
| --- | --- |
| In the log, and in the index | 79 MB and 129 MB, beside the 120 GB of rows that they stand for |
| Looking for one that is not there, as each first call does | 30 µs |
| One pass: the leader's reading | 0.8 to 1.0 s |
| One pass: each copy's fold, with a look-up for each grave | 3.6 s |
| The same, with one range scan for each 500 | **0.9 s** |

A pass comes once in each lap of compaction, and a lap needs half as much waste as there is live data. So its share of the work stays bounded as the graves grow.

## Left alone

[Archives carry graves](bugs/archives-forget-deleted-ids.md), though they grow with the run's whole past, since a new cluster may keep the old one's address and token.

## Two other bounds

A client that looped on one keyed request, or on any refusal, added to its rollout's record without end: 15 MB after 200,000. The record now keeps the last 1,024
such requests, and any that still has a claim. They are there to make a late copy of an arrival harmless, and one that is later than that opens a call that is never sent.

A page was cut by bytes only after its 100 records had been read, so listing 200 MB of endings read 5 GB. A record's size now counts before it is read, and the listing reads 200 MB.

## What a deletion leaves

Deleting a rollout writes a few hundred bytes, or about 1 KB for each of its calls during a checkpoint's pause. It frees nothing while a
checkpoint has it, so when space is short, delete old checkpoints too.

So that late calls still get 410, each deleted or discarded rollout leaves about 64 bytes for its id and ending, and 16 for each reply, on disk for good, in the log and again in the index. That is about
a three-hundredth of what its rows took. It takes no memory, and no listing reads it. Archives carry it too, so each save reads all of it.

If you call `abandon` on an id that never has a call or an ending, there is nothing to delete. The id is forgotten once its shard has seen 1,000 more rollouts.

## What each save spent on them

"Each save reads all of it" was worse than it looked. A large run deletes 200,000 rollouts in four hours. With that many and nothing else, on three hosts that shared three cores, `benchmarks/deleted_ids.py` gave these seconds for a commit that waits for its save. The background save runs beside it, so each figure is of two saves.

| Change | First save of a cluster | Each later one |
| --- | --- | --- |
| Every save reads, sends and writes every id | 10.5 | 9.3 to 10.8 |
| Groups by epoch. One pass for their digests, and one for the groups that have changed | 12.1 | 17.5 to 19.2 |
| And 1,000 graves in each reading of the index, not 32 | 5.7 | 3.5 to 4.1 |
| And one pass, with a second only if an old group has changed | 5.8 | 2.0 to 2.2 |

The groups alone made it slower. The time had never been in the sending: each reading of the index goes through all of its changes since the last snapshot, which after a load were all 33,000 of a shard's graves. So two passes took twice as long.
A cluster that has run for a while has fewer such changes, and this benchmark overstates that part.

A group's digest is of the graves as the index has them, so it holds only within one timeline, and the first save after a restore writes everything. Groups double in span with age, up to 64 epochs, so a week has about 20 for each shard. The last 16 epochs are written every time, since a rollout is buried only once the checkpoints that have it are gone.
Using the last save's parts and adding the ids deleted since would need no digest, but would lose just those late ones.

What is left is one pass, at about 15 µs of a core for each id: 135 s over all keepers for a week's 9 million. Ending that needs digests in the shard's summary and an order by epoch in the index.
A resume on a new cluster still takes them all in. It took 7 to 13 s here, which is up to 200 µs of a core for each id over three copies.

## Retired ranges

Tombstones were the one thing on disk that grew for good: by the figures above, 23 GB over three copies for a week's 9 million, and a pass over all of them in each save.

| Option | Against |
| --- | --- |
| Forget them after a time | The first problem again. A late agent or a repeated `start` revives the id |
| Date each key, and refuse an old one for an unknown id | The token and bare keys have no date, nor has `start`. A rollout that waits a day for its first call is refused |
| Date the ids, and have each shard's clock say which are too old | One wrong clock closes every id for good |
| Serve only ids that were started | A request for each rollout, and a late `start` still revives one |
| **The trainer retires a range** | Chosen, and the only one built. It is the trainer's word, so nothing is guessed. A trainer that gives none keeps its tombstones |

A range is two ids in each shard's summary and in each manifest. It refuses only what would *begin* a rollout, so those that the ledger has go on, and a restore brings back those that its checkpoint has.
A rollout under it gets no tombstone, saves pass over older ones, and compaction drops them.

- **No restore undoes it,** unlike a deletion. Otherwise tombstones would have to stay while any older checkpoint did, and a trainer that keeps every hundredth step would never lose one. `Runner` gives a new id to a restored task that had yet to call.
- **A load's ranges wait for its restore.** At first they counted at once, so looking at another run's checkpoint could close this run's ids.
- **It has only ids of one length.** An agent names its forks after its own rollout, and must be able to fork after a job has gone back to an old folder. Those forks keep their tombstones.
- **`Runner`'s ids begin with the time,** and it retires all below its oldest running task after each save. A job reads the range before its first id, so a clock that is behind only delays the next.

[The soak](a-week-with-no-operator.md#the-soak-with-retired-ids) has the figures.
