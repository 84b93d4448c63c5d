# A checkpoint's rounds

After [the first two attempts](stall.md), the stall was 0.54 s at 4,000 rollouts on 16 hosts, against a target of 0.2 s. This entry covers all of it but the release of held replies
and the wait for their acknowledgements. Timing each step showed four requests to etcd of 18 to 22 ms, where two round trips are 8.

Figures are from `benchmarks/reopening.py` on five cores of a busy machine, with three hosts. *Small* is a worker's share of 4,000 rollouts with a round trip of 4 ms,
and *large* its share of 40,000. Pairs are the median and the worst, in ms.

## What the promises need

| Step | Trips | Syncs | Why it stays | Small, `1b8c8a4` | Small, now |
| --- | --- | --- | --- | --- | --- |
| Read the run, beside the roll call and doubts | 2 | 1 | No promise. It spares clients a doomed pause | 43 | 14 |
| Write the pause | 2 | 1 | It orders the pause against rolls and restores | 13 | 12 |
| Close, and doubts | 2, was 3 to 6 | | A deposed leader must not answer for its shard | 39 | 14 |
| Write `prepared` | 2 | 1 | A repeat must get the same answer | 15 | 14 |
| Release, permission, acknowledgement, vote | 4 | 1 | Exactness | 92 | 39 |
| Seal | 2 | 1 | The checkpoint never changes | 17 | 15 |
| Write `committed` | 2 | 1 | The decision | 14 | 12 |
| The trainer's two connects and requests | 4 | | | 28 | 26 |
| **Stall**, of nine each in three alternating runs | 20 | 6 | | **255, 305** | **148, 192** |

The release's gain belongs to the call path. The floor of these steps is about 90 ms, with syncs of 1.5 ms. The promises alone need 16 trips and five syncs, or about 70 ms.
Each step is 3 to 6 ms above its floor, and the release 20. We did not trace that further.

On 16 separate hosts with 40,000 rollouts, a prepare took 149 and 177 ms, where it had taken 380 to 970 on other machines. Its three requests to etcd took 16, 14 and 6.
There a send overlapped the close in all three checkpoints, so the shards were asked twice.

## Each change by itself

Variants took turns in one cluster, with four checkpoints each at the small size and three at the large. Differences under about 15% are within the noise.

| Change | Without it | With it |
| --- | --- | --- |
| Workers keep a connection to etcd's leader. aiohttp had closed it after 15 s, and a new coordinator had none | First read 43 | 12 |
| Doubts are asked for beside the close | Small prepare 72, 79 | 64, 69 |
| Keepers take the run's record from their watch, and read nothing | Small prepare 72, 85, with only three keepers | 64, 69 |
| Calls stand aside from the roll call until `prepared` | Large prepare 162, 171. Small 67, 72 | 105, 233. Small 64, 69 |
| The cycle collector's threshold is raised around a pause | Large, until all agents are released: 723, 801 | 676, 782 |

The collector's gain is within the noise. It stays because a prototype saw it stop nearly every worker for 50 to 220 ms inside the commit.
Two more were **not measured by themselves**: probing etcd beside the seal and not after it, and connecting to every shard's leader before a first checkpoint.
The second follows from roll calls of 51 ms on coordinators that had served few calls, against 8. `benchmarks/barrier.py --cold` showed no clear gain for it,
with 64 workers packed on five cores, probably because they were still connecting.

**Doubts beside the close need no clock.** A shard's early answer lacks any send that it permits afterwards. The prototype compared clocks to find those. Now a permission says
whether its shard knew of the pause, which it did if it had answered. Any such permission, open send or doubt has the shards asked again.

**Only the run's record is taken from the watch.** It carries stamps that show a store that was put back. A shard's record does not, so that still causes a read.

## What lost

- **Calls standing aside in the commit too** ([patch](patches/hush-in-the-commit.patch)). In the prototype, standing aside was the largest single gain. Once held replies left in bulk, it only moved waits.
  Small: the stall was 164 with it and 167 without, and the next second's p99 was 90 against 32. Large, in two runs: 1,014 against 858, and 1,329 against 1,486.
- **Permissions logged in the hold** saved 45 to 65 ms at the small size, in an unsafe form. A safe one must show that a lost worker never got the release, which is the round that it was to save.
- **Answering before `prepared` is written** saved 13 to 19 ms. The drill `lost-answers` failed, because a repeat got another answer.
- **Pacing the queue over 1 s** took 130 ms off p99, and added 690 ms to the stall.
- **Serving requests and replies in order of arrival** did not shorten a restore. These four are in [one patch](patches/four-ways-to-shorten-the-stall.patch), against the prototype.

## Argued, and not built

| Idea | Why not |
| --- | --- |
| Skip the first read, since the compare-and-set checks | It is beside the roll call and doubts, which take as long. It also finds the working member that a swap needs |
| Close the gates before the pause is written | The sends under way end during that write, so the close would wait for them instead |
| Let a leader answer the second doubts alone | A deposed one would hide a successor that has not heard of the pause, and takes a rewind |
| gRPC in place of etcd's JSON gateway | A write is 3 to 4 ms above its floor, and a gRPC client is a large dependency |
| Keep the trainer's connection from prepare to commit | It saves one trip. The client holds nothing between requests, so that it can move between loops and processes |

## What keeps the stall short

Four things keep the stall short. The coordinator sends one message to each host, whose keeper passes it to the workers there, and it asks a
worker directly only if that fails. Its connections, to the shards and to etcd's leader, are made beforehand.
A worker reports as soon as its clients have taken their replies, while those outcomes are still on their
way to the shards; a shard that lacks one says so, and is asked again. And a busy worker puts a checkpoint's steps before calls, and at the
reopening puts held replies and queued calls before new requests, for up to a second. Held replies leave as fast as their acknowledgements return,
48 at a time from each worker, shared among the clients' addresses.
