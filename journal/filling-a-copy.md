# Filling a copy, and who leads meanwhile

## The problem

At 100,000 rollouts, a host's disk filled. Its six copies got replacements within ten seconds, and a rack was lost 57 s later. One was done by then. Another needed 105 s for 1.4 GB, and its shard stalled for 50.
In a cold start of 40,000, two robbed hosts were dropped from eight shards for lagging, and took 15 to 50 s to return. Those shards then waited for their one remaining follower, and 643 calls got `ledger_busy`.

The limit is 64 MiB/s, and no disk or link was full. We found four causes by reading. The simulator's figures are from `sim/test_filling.py`, with each rule undone by itself.

| Cause | Now | Without, and with |
| --- | --- | --- |
| The leader read a piece only once the last was answered | It reads ahead | More than a quarter longer |
| A copy answered only once it had synced the piece | If more follows and no call waits for it, it answers once the piece before is synced | 6.3 and 3.9 s |
| A stalled shard still paced its new copy, and had it yield to calls that waited for that very copy | It does neither | 24.8 and 2.2 s |
| A learner became a voter only if a look found it with all that was confirmed, which a slower host may never have | While there are calls, it needs what was confirmed at the look before, as in a planned move | Over 30, and 3.8 s |

[Waiting commands](bugs/replies-wait-in-turn-for-a-stalled-shard.md) also asked that leader again 20 times a second each. [On real processes](keepers-in-a-steady-run.md), a fill ran at 104 MB/s against 65 on a slow disk, and at its limit either way on a quick one.

**Not built:** moving copies from a disk that is only low, which would have begun 79 s sooner. Disks usually fill together, so the first would pass its copies to the next, and get them back once it had room.

## A host that stays slow

In the next run at that size one host was slow throughout, and shards that it led held up rounds for 1 to 2 s. Its log showed four faults. Each has a script in `sim/test_levelling.py`. None was measured on real hosts.

| What happened | Now |
| --- | --- |
| It had given two leads away. The taker was lost with its rack, and as their home it took them back | A keeper that has given a lead away takes it only if no other copy can |
| It kept them for two minutes, we infer because a taker needed 15 points less load, and all were over 85% | A keeper that is 50 ms late gives to one that is four times as prompt, up to an estimated load of 120% |
| It had few copies, so it was given three of the lost rack's | A spare that is 50 ms late is the last choice |
| A home took its lead back, and the old leader was dropped 5 s later. A takeover waited only 50 ms for its longer log, so it probably had to fold its book afresh | A takeover waits up to 0.6 s for each copy that has just answered |

## What stands in the way

A call's worker, its leader and the quicker follower must each run once for each round, so a round lasts as long as the longest of their stolen slices. A hedge avoids a slow follower, and nothing avoids a slow leader.
A second leader for the same round would need another protocol. With `base_url` the worker is on the leader's host anyway, and is robbed with it.

A leader that was really silent for a moment, and has entries that nobody got, still folds its book afresh. That takes seconds at this size, but [its copy now follows meanwhile](bugs/a-late-leaders-copy-stops-while-it-folds.md).

## The strains afterwards

`benchmarks/strains.py` on a quiet machine, three runs each in turn, before and after these changes and [the keepers' others](keepers-in-a-steady-run.md). The machine itself was slowed in the first run before. All are in seconds.

| | Before | After | Target |
| --- | --- | --- | --- |
| `uneven`: steady p99 | 0.10, 0.12, 0.15 | 0.11, 0.13, 0.12 | 0.25 |
| Its p99 during a first save | 0.09, 6.7, 0.54 | 4.1, 0.48, 0.47 | |
| `lost-rack`: other racks' p99 in the minute after, with a save | 1.87, 1.07, 1.10 | 1.07, 0.94, 1.86 | 1 |
| The stall without that rack, and the calm one | 0.85 and 2.09, 0.66 and 0.49, 3.06 and 0.76 | 0.51 and 0.72, 0.65 and 0.66, 0.91 and 0.75 | Twice the calm one |

**The minute after a rack's loss did not improve, and misses its target.** In a run that we read, new leaders had taken over after 0.85 to 1.1 s, which touches about 0.5% of that minute's calls.
The p99 came from the five seconds in which the lost rack's 755 agents returned at once, and the save began. No other five seconds had a p99 over 0.4 s. So that is the workers' wave, and not the keepers.

In the two slow saves, a worker whose host was 90% busy beforehand was quarantined. We have no logs of those.
The cold start of 40,000 was not run again. `sim/test_filling.py` has its cliff: a slow voter that had fallen out of the leader's memory got 1 MiB a round, however slow the rounds were, and was dropped. Those pieces now grow like any others.
