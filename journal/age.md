# What age costs

**Decision:** keep [the storage engine](storage.md) as it is, apart from the listing of rollouts to resume. Do not share a
group's first prompt between rollouts.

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
of their cycle. The table pools three runs, across which the fixes below landed. Times are in ms, as the median and range.

| | New, 5 rounds | Young, 3 | Old, 5 | Old / new |
| --- | --- | --- | --- | --- |
| Call, p50 | 7.6 (5.6-8.4) | 8.4 (7.8-8.4) | 7.9 (3.8-10.9) | 1.04 |
| Call, p99 | 18 (14-21) | 21 (19-30) | 26 (10-50) | 1.43 |
| A rollout's first call, p50 | 6.9 (5.9-9.8) | 7.5 (5.2-9.6) | 8.1 (3.8-9.9) | 1.17 |
| Prepare and commit | 37 (32-47) | 51 (48-53) | 37 (21-83) | 1.01 |
| Restore, and a call to each shard | 72 (55-87) | 81 (64-90) | 74 (45-92) | 1.02 |
| Host killed, until each shard answers | 269 (243-282) | 284 (231-285) | 266 (250-306) | 0.99 |
| Host started, until all is well | 1,627 (1,351-1,901) | 2,440 (1,830-2,639) | 1,404 (1,125-2,177) | 0.86 |
| Its keeper's CPU for that | 1,210 (950-1,460) | 1,940 (1,120-2,190) | 920 (850-1,510) | 0.76 |
| Whole cluster started, before the feeding | 1,794 (1,582-1,887) | 3,701 (3,254-4,274) | 2,587 (1,883-3,595) | 1.44 |
| A keeper's memory, MB | 105 (104-105) | 119 (118-120) | 125 (121-134) | 1.19 |
| Listing the rollouts to resume | 85 (61-106) | 260 (212-565) | 383 (274-498) | **4.5** |

The young ledger restarts slowest, at 1.5 times the new one for a host and 2.1 for the cluster. A restart follows the length of the last
segment and not the ledger's, and the young one's were probably nearly full.

On the old ledger, 500 random rollouts had the calls, links, tokens and samples that they were fed, and a further call got 410. The
first checkpoint listed its 297,000 calls and matched its digests.

## What grew

| What | Seen as | Now |
| --- | --- | --- |
| Listing the rollouts to resume read every record | 10.3 s at 594,000 calls | Ended blocks are passed over |
| It asked one shard after another | 442 ms on a new ledger | All at once: 85 ms |
| It read each ended neighbour of a live rollout, and for ever each rollout that had lived through a restore | 284 ms, then 437 after one more round | Their cards say that they have ended |
| An index scan read a page of items past its range | About 2.3 ms for an empty page of that listing | It stops. Not timed since |
| That listing still looks at blocks whose endings are near a restore | The last row above | Open. It follows the restores, not the calls |
| Listing an early checkpoint's calls reads all later rollouts too | 197 s for the first, against 8.4 s when it was the latest | Open. A seal could note how many rollouts the shard had seen |
| A keeper lists its ledger's folder once for each shard as it starts | 0.55 s of CPU for 48,000 empty files, about six days' worth | Open |

## Moving and deleting

One run each. The checkpoint has 4,000 live rollouts, and goes from 6 hosts to an empty cluster of 3.

| Ended calls | 1.2 million | 10.1 million |
| --- | --- | --- |
| First save | 24 s, 220 MB | 197 s, 1,767 MB |
| Load, restore, and list the rollouts to resume | 2.6, 0.1 and 0.6 s | 3.2, 0.1 and 0.8 s |
| Then a reply to all 4,000, through one worker and one stub | 5.7 s | 8.3 s |
| The whole load | 58 s, with keepers at 321 MB | Stopped early, for lack of disk |

Deleting every other rollout of the smaller ledger took 25 s for 18,000. The disk first *rose* from 2,795 to 3,659 MB, since a deletion writes
the rollout's record again. It was at 1,490 MB within 16 s of deleting the checkpoints, and 500 of the other rollouts were intact. A ledger of
297,000 calls gave back only 5%, because each shard may waste a segment.

On the large ledger, deleting 153,000 rollouts took 249 s, and the disk rose from 24.6 to 39.5 GB. It fell to 12.6 GB in the 160 s after the
checkpoints were deleted, and 500 of the other rollouts were intact. Single calls took 13 to 393 ms during that compaction, and 8 ms after it.
Both the rise and the slow calls are open. Real rows are far larger than records, so the rise should be a much smaller share there.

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
- That byte planes would be the cheap way to smaller rows. Nearly all of their gain came from giving the tokens their own Huffman table.
- That a connection which broke in one round had timed out. More likely, a restore had reset it, as its last reply was not yet acknowledged. The rounds now wait.
