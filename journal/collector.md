# The cycle collector's stops

## The problem

In every round of a checkpoint, [the slowest host took several times as long as the median one](where-the-time-goes.md), and often it was another host each time. We had put all of that down to the VMs' neighbours.
Then a native profile of one worker showed a single long collection, so the rig now notes each one. In 143 s at 100,000 rollouts, with 128 workers and 96 keepers:

| Collections over 5 ms | Count | Median, ms | Worst |
| --- | --- | --- | --- |
| Workers, youngest generation | 2,516 | 39 | 281 |
| Workers, middle generation | 178 | 122 | 454 |
| Keepers, both | 1,087 | 10 | 66 |

That is 19 stops a second among the workers, so a round of 50 ms meets about two. Raising the threshold around a pause did not prevent them: a prepare's first round comes before it, and it ends 3 s after the commit.

They found next to nothing. With one worker at its share of 40,000, twelve collections in a cold start walked up to 65,000 objects each, and freed only 9 for each closed connection. They were set off by live calls coming and going.

## Options

| | Why not |
| --- | --- |
| Collect the young every few milliseconds | Each stop is short, but a call lives for seconds, so any garbage is old by then and still needs a long one. Argued only |
| Never collect | A failed call's traceback is a cycle of about 20 objects that holds its whole request |
| Only a high threshold | For that reason too: 300,000 objects could hold gigabytes |
| **Collect when resident memory has grown by half,** with 300,000 objects as a backstop | Chosen. Garbage is at most a third of a worker's memory, and 60% in a pause. A steady run has none of these stops |

The connection's cycle is broken too. The same cold start and two pauses now have two collections, both as memory first grows.

Keepers are unchanged. Their heap is larger, so a full collection could be long enough to cost a lead, and their stops are a quarter as long.

## Growth that calls explain

At 100,000 rollouts each worker still stopped for 140 ms, about once in 45 s. With one worker at that share, every such collection fell where memory grew for a good reason: at the start, in a first pause, and as pieces were kept.
The three in a cold start took 16, 45 and 95 ms, and freed 152, 24 and 24 objects. One that we forced after two minutes took 130 ms for 88,000 live objects.

| | Why not |
| --- | --- |
| Collect the young often, and freeze the survivors | A call outlives any short period, so its garbage would be frozen for good. Argued only |
| Collect a slice of the heap at a time | CPython 3.11 collects only a generation with all younger ones. Argued only |
| **Count only the growth that open calls and kept pieces do not explain** | Chosen. The worker's buffer already counts their bytes |

They explain twice the open calls' bytes, 64 KB for each, and the pieces, at their most since the last collection. The rule of a half then goes by that size.
At first it went by the size at the last collection, and holes in the heap set off one of 194 ms in the fifth minute, which freed 165 objects.
The backstop of 300,000 objects is gone: garbage shows in memory anyway, and a pause had 190,000 live ones.

We then listed every cycle that the collector found, in that rig and in a drill with pauses, a restore and clients that leave. A call that succeeds leaves none, and four calls of the whole drill, which failed or left, had one.
Two kinds were frequent, and are broken: a connection whose request was refused on its head, as each redirect is, and a lost connection to a keeper.

**A cold start, a pause of 12 s and seven minutes at 97 calls a second then had no collection.** A forced one at the end found 72 objects, as one after two minutes had.
With room for 256 MiB of pieces, memory was 653 MiB after the pause, 809 at 215 s, and 829 at 440 s. We put the last 2.5% down to holes in the heap, and ran no longer.

```sh
python benchmarks/one_worker.py . --kind tools --sending ours --seconds 420 --hold 12 --first "import rollbook.core.limits as l; l.PIECES_SHARE = 8"
```

A worker that does make garbage still stops for as long, and so does one whose failed calls had 64 MiB in bodies of over 1 MiB. A restore was not run.

## Small garbage needs a count after all

Memory alone is no bound. Small cycles, as a client that leaves or a malformed request makes, lie among live objects, so their pages stay when they are collected. The next limit is then half as much again, for good.

One worker of three hosts got 100,000 requests from 16 clients in about two minutes: eight in ten malformed, one left in mid-generation, and one answered. Each row is one run.

| Collects by | MiB after 25,000 | 50,000 | 75,000 | 100,000 |
| --- | --- | --- | --- | --- |
| 300,000 objects, or memory | 136 | 142 | 141 | 142 |
| Memory alone | 148 | 193 | 266 | 274 |
| **Memory, or 300,000 objects and one for each 256 bytes that calls explain** | 143 | 150 | 153 | 153 |

The second collected at 131, 194 and 282 MiB, and fell to no less than 131, 187 and 266. The allowance is for a pause's live objects, which the old backstop took for garbage.
