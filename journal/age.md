# What age costs

**Decision:** keep [the storage engine](storage.md). Let each seal note its unended rollouts, and delete and load ended rollouts without
bringing them into memory. Do not share a group's first prompt between rollouts.

Every figure is from a 32-core VM that other work kept at a load of 18 to 90, so times vary twofold between rounds.

## Ten million calls

`benchmarks/age.py` fed 10,098,000 calls to 6 hosts and 12 shards in 22 minutes, through the shards' own commands: 306,000
finished rollouts of 33 turns, and 34 checkpoints. Its rows are tiny, which is the hard case. The facts about a call outweigh its row,
so compaction runs all the time, and a segment holds ten times as many calls as with real rows.

| Calls, millions | 0.3 | 1.2 | 3.0 | 5.0 | 7.1 | 10.1 |
| --- | --- | --- | --- | --- | --- | --- |
| Calls a second | 10,861 | 7,363 | 7,440 | 7,162 | 7,513 | 8,298 |
| A keeper's memory, MB | 125 | 144 | 162 | 167 | 171 | 175 |
| Its descriptors | 70 | 72 | 70 | 70 | 70 | 70 |
| Disk of all copies, GB | 1.1 | 3.1 | 6.9 | 11.7 | 16.3 | 22.9 |

Memory rose 1.4 times, and still by 8 MB over the second half. SQLite's page caches could take 24 MB of it, and have since been made
small. The rest is unexplained. The checkpoints took 82 to 828 ms with no trend: each came straight after a burst, with upkeep far behind.

## Old against new

Each round starts the cluster, feeds 4,000 live rollouts of 1 to 32 turns, measures, and ends them. The *new* ledger is under a minute old and has
never filled a segment. The *young* one has 297,000 calls more. Rounds leave their calls behind, so each finds the segments at another point
of their cycle. Times are in ms, as the median and range of five rounds at `70a532e`, on the ledger that `85cd057` had built. The last column is what we
had measured before the changes below.

| | New | Young | Old | Old / new | Before |
| --- | --- | --- | --- | --- | --- |
| Call, p50 | 9.9 (9.1-13.0) | 11.2 (8.5-12.3) | 10.6 (9.5-12.5) | 1.07 | 1.04 |
| Call, p99 | 21 (19-31) | 23 (17-29) | 41 (33-42) | **1.90** | 1.43 |
| A rollout's first call, p50 | 9.6 (9.0-11.6) | 10.9 (10.2-11.7) | 10.3 (8.6-11.1) | 1.07 | 1.17 |
| Prepare and commit | 65 (59-86) | 73 (50-97) | 71 (57-76) | 1.09 | 1.01 |
| Restore, and a call to each shard | 80 (77-94) | 108 (87-110) | 84 (78-106) | 1.06 | 1.02 |
| Host killed, until each shard answers | 279 (273-293) | 268 (211-288) | 268 (255-311) | 0.96 | 0.99 |
| Host started, until all is well | 1,937 (1,798-2,042) | 2,065 (1,778-2,211) | 1,762 (1,647-2,006) | 0.91 | 0.86 |
| Whole cluster started, before the feeding | 2,248 (1,884-2,552) | 2,156 (2,096-3,172) | 2,407 (2,100-3,067) | 1.07 | 1.44 |
| A keeper's memory, MB | 106 (105-107) | 113 (107-116) | 117 (111-118) | 1.11 | 1.19 |
| Listing the rollouts to resume | 108 (87-114) | 102 (93-138) | 106 (89-123) | 0.98 | **4.5** |

The old ledger's p99 missed the target of 1.5 in that run. We suspected compaction, since that ledger is always near its mark for waste, and fixed
its reading (below). The ledger had been halved by then, so we fed it back to 10.5 million calls and ran three rounds at `553c7cd`, at a load of 24 to 55.
Three noisy rounds do not prove that the fix was the cause.

| Medians, ms | New | Young | Old | Old / new |
| --- | --- | --- | --- | --- |
| Call, p50 | 10.4 | 9.4 | 10.4 | 1.00 |
| Call, p99 | 21 (17-32) | 25 (17-52) | 22 (21-38) | 1.03 |
| Prepare and commit | 36 | 35 | 45 | 1.24 |
| Restore | 70 | 69 | 70 | 1.01 |
| Takeover | 275 | 254 | 250 | 0.91 |
| Restart of a host | 1,818 | 1,817 | 2,178 | 1.20 |
| Start of the cluster | 2,044 | 2,509 | 2,205 | 1.08 |
| A keeper's memory, MB | 107 | 115 | 113 | 1.05 |
| Listing the rollouts to resume | 81 | 82 | 89 | 1.10 |

On the old ledger, 500 random rollouts had the calls, links, tokens and samples that they were fed, and a further call got 410. The
first checkpoint listed its 297,000 calls and matched its digests.

## What grew

| What | Seen as | Now |
| --- | --- | --- |
| Listing the rollouts to resume asked one shard after another | 442 ms on a new ledger | All at once |
| It read rollouts that had ended | 383 ms against 85 | Each seal notes the others. See below |
| Listing an early checkpoint's calls read all later rollouts too | 197 s for the first, against 8.4 s when it was the latest | 8.4 s. The worker stops at the sealed count, and still checks the digest |
| A restart folds the last segment, which holds 27,000 or so tiny calls | The young ledger started in 2.1 times the new one's time | 0.96 and 1.23 times in the two runs, and 1.7 in the worst round, straight after a burst. A segment also ends when it has twice the calls that memory has |
| Each step of compaction read past every index entry that it had outdated | 26% of a keeper's CPU after a large deletion | It remembers how far that went |
| An id that only `abandon` had named stayed for ever | Found by reading | It is forgotten like a tombstone |
| Saving an early checkpoint for the first time reads all later rollouts too | Found by reading | Open |
| A keeper lists its ledger's folder once for each shard as it starts | 0.55 s of CPU for 48,000 empty files, about six days' worth | Open |

## The rollouts to resume

| Option | Listing, old / new | Against |
| --- | --- | --- |
| Read every record | 10.3 s at only 594,000 calls | |
| Each block and card says in which epochs its rollouts ended (at `85cd057`) | 4.5 | Every restore leaves blocks that can never be passed over. Their discarded rollouts, and those that ended in the next epoch, are read at every listing |
| The fold keeps the numbers of the unended rollouts, and each seal packs them (chosen) | 0.98 | About a byte for each live rollout and kept checkpoint, in every snapshot. An older snapshot has to be upgraded from its blocks |

## Loading

The checkpoint has 4,000 live rollouts, and goes from 6 hosts to an empty cluster of 3, with one worker each.

The first run took 4.0 s to be ready and 8.3 s more to answer them all, through one worker. Spread over the three, that was 4.8 and 6.3 s
while the ended rollouts came in, and 3.1 and 2.4 s afterwards. The keepers spent 11 s of CPU in the first case and under 4 in the second, so the
difference was the load itself. Every copy folded each ended call into memory, only for the leader to write it out again 2 s later.
Now the leader writes an ended rollout's record at once, and the other copies fold only its card.

| Ended calls | 0.6 million, folded (two runs) | 0.6 million, as records | 10.1 million, as records |
| --- | --- | --- | --- |
| Load, restore, and list the rollouts to resume | 4.3 s | 3.4 s | 2.8 s |
| Then a reply to all 4,000 | 4.8 and 6.3 s | 3.9 s | 2.8 and 3.0 s |
| CPU for that: keepers, workers, stub, client | 11.7, 7.1, 1.9, 1.8 s | 7.6, 6.3, 1.6, 1.6 s | 6.4, 6.1, 1.5, 1.5 s |
| The whole load, until a checkpoint can be taken | 33 and 35 s | 21 s | 303 s |
| The keepers' CPU for it | 66 s | 35 s | 573 s |
| Calls meanwhile, p50 and p99 | 42, 100 ms | 30, 191 ms | 30, 183 ms |
| A keeper's memory, and the disk of all copies | 280 MB, 1.8 GB | 196 MB, 1.2 GB | 237 MB, 18.4 GB |
| The machine's load | 75 to 120 | 54 | 33 to 46 |

The loads differ, so trust the CPU more than the times. The next checkpoint took 141 ms and had every call, and 500 ended rollouts were intact.
The first save of the large one took 186 s for 1,778 MB.

The wait for a checkpoint still follows the calls that the run has kept: 33,000 tiny ones a second on three hosts, or 20 million in ten
minutes. A run that keeps more, or has large rows, misses checkpoints after a move. Ending that needs a checkpoint whose digest is completed later.

## Deleting

Deleting every other rollout of the large ledger first took the disk from 24.6 to 39.5 GB. Any change to a rollout on the shelf wrote its record
twice, once to bring it into memory and once to put it back. Its rows stayed for the checkpoints, and compaction waits until a third is waste.

| 153,000 deletions | Time | Disk before, and at most | After the checkpoints went |
| --- | --- | --- | --- |
| Through memory (at `85cd057`) | 249 s | 24.6 and 39.5 GB | 12.6 GB in 160 s |
| Noted on the card, and applied whenever the record is read (chosen) | 103 s | 24.5 and 24.8 GB | 13.3 GB in 155 s |

A deletion in a pause still goes through memory, since the seal that will need the rollout is not there yet. The simulator catches the
shortcut within 34 seeds. Single calls took up to 612 ms while the space came back. That was before the fix to compaction's reading, and has not been timed since.

## Stored bytes

`benchmarks/stored.py` plays the drill's traffic, a first prompt of 50 KB and 8.4 KB more at each turn, and measures one copy's files.

| Turns, group | Bytes a call | First call | Each later call | Repeated first calls, of all bytes | Bytes a call before the change below |
| --- | --- | --- | --- | --- | --- |
| 33, 8 | 15,189 | 62,976 | 13,696 | 11.0% | 16,400 |
| 33, 32 | 15,911 | 64,640 | 14,388 | 11.9% | 17,245 |
| 330, 8 | 14,263 | 62,976 | 14,115 | 1.2% | 15,455 |

So bytes follow the new content. The stub's tokens compress badly: 8.4 KB of Python's library with SmolLM2's tokens takes 5,564 bytes, and
the drill's takes 10,877.

The shared prompt is just over a tenth at 33 turns. But a group's rollouts are hashed to different shards.

| Option | Saves, of all bytes | Against |
| --- | --- | --- |
| Store a prompt once in each shard | Calculated for groups of 8, 16 and 32: 1, 2 and 4% with 32 shards, and 5, 8 and 10% with 6 | Counted references in deletion, compaction and archives |
| Store it once in the cluster | 11 to 12% | A row would need another shard to be read, and deletion would need agreement between shards |
| Put a group on one shard | 11 to 12% | The same references, and the group would have to be named in the rollout's id |
| zstd at level 6 | 11 to 13% of a real row | 3.5 times the CPU of compressing |
| Token ids split into byte planes | 1 to 4% of a real row | A new format |
| Text and tokens in separate zstd blocks (chosen) | 7.5%, measured above. 6% of a real row | About 7 µs a call |

At 16 hosts, the chosen one saves more than sharing within a shard would, and the format is the same. A system prompt that *every* rollout
shares is another matter, since each shard would then need it once. The drill has no large one, so that is not measured.

## Wrong guesses

- That the old ledger would restart slowest. The young one did.
- That the old ledger's first p99 of 50 ms was the price of its index. The next round's was 10 ms. It had probably been compacting what the build left.
- That unread cards would bring the listing level with a new ledger's. With the noise, the gain does not show at all.
- That the slow start after a load was the one worker's doing. Three workers still took twice as long as they did once the load was over.
- That an id with no calls could simply get a tombstone. Its empty branch hid what a load brought later, which the simulator found.
- That byte planes would be the cheap way to smaller rows. Nearly all of their gain came from giving the tokens their own Huffman table.
- That a connection which broke in one round had timed out. More likely, a restore had reset it, as its last reply was not yet acknowledged. The rounds now wait.

## The hour's soak

It passed at `85cd057`, once workers forgot quiet rollouts. Two later soaks ended early because other runs filled the machine's disk, so neither has a verdict.
One of `498cab7` had checked 174,746 replies in 10 rounds. One of `2ec7ae1` had checked 281,678 in 16, and after 35 minutes its keepers had 100 to 108 MiB,
where those of the run that passed had 103 to 107.
