# Sharing each step among more calls

With 64 callers a worker a call cost 2.31 ms at 128 KB and 1.60 ms at 4 KB, and with 256 it cost 1.61 and 1.07. So we asked
what the larger crowd shares, and whether the smaller one could. **Over half of the difference was the keepers' rounds.**

## One prompt worker set the pace

With 64 callers every worker was over 90% busy, yet the keepers slept 8 times a call. With the gap between rounds
[held at its widest](keeper-cost.md#who-may-wait-for-a-shared-round) they slept twice. The drill's callers take the workers in turn, so we think
that they all queue at the slowest. Only that one runs late, and a shard has its round as soon as any worker's command is due.

A worker now also allows a gap once its loop uses 70% of a core, and the widest at 90%. On an idle 32-core VM, 3 hosts of one
worker, 64 callers each, Python 3.13, timed for 2.5 s. Medians of three, with ranges, in ms a call:

| | 4 KB | Its keepers | Their sleeps | Calls/s | 128 KB | Its keepers |
| --- | --- | --- | --- | --- | --- | --- |
| A gap only for a late loop | 2.05 (1.86 to 2.08) | 0.88 | 8.4 | 2,450 | 2.62 (2.50 to 3.02) | 0.85 |
| **And for a busy one**, `452ee8e` | 1.58 (1.52 to 1.59) | 0.48 | 2.2 | 2,400 | 2.37 (2.23 to 2.42) | 0.59 |
| With a keeper's rounds on one grid | 1.61 (1.49 to 1.65) | 0.54 | 3.2 | 2,370 | | |
| With a worker's commands held to leave together | 1.64 (1.60 to 1.66) | 0.50 | 2.2 | 2,300 | | |
| With both: `7dfb2c8`, taken out by `07c4331` | 1.67 (1.63 to 1.82) | 0.59 | 3.7 | 2,190 | 2.40 (2.37 to 2.46) | 0.67 |

The price is latency on a worker that is over 70% busy: up to 50 ms for each of a call's two rounds, and none in a pause. Always
using the widest gap cost the keepers the same, but the callers then made 15% fewer calls.

## Four calls a turn

To keep its turns short in a crowd, a worker that had one turn of over 30 ms took four calls in each until none was waiting. At saturation
one always is. It now wakes up to 24, and those past the fourth go back to their places if the turn has no time left.

One worker with 256 callers, in ms a call. Each pair ran at once on one CPU of a busy machine, so compare a round only.

| | 4 KB | 128 KB |
| --- | --- | --- |
| Four | 1.40, 1.27 | 2.47, 2.44 |
| **Up to 24**, `775600a` | 0.98, 0.86 | 1.83, 1.88 |
| | | |
| Up to 24 | 0.93, 1.02 | 1.79, 2.77 |
| Up to 64 | 0.90, 0.91 | 1.82, 2.78 |

We kept 24, because a checkpoint's messages wait for the turn to end.

## What did not help

| Idea | Result |
| --- | --- |
| Yielding between a call's steps, so that each runs for many calls in a row | 2.09 ms against 2.16 at 4 KB, well inside the ranges |
| mimalloc, or glibc's allocator with huge pages, for Python's objects | 2 to 11% worse |
| Seven shortcuts at once: one timer for all requests to shards, no callback for each, one look-up of the bookmark, cached digests and roles, no histograms, no range check on ids, no scan for spaces | 7% of a worker at 4 KB, and 4% at 128 KB. Four of them were unsound, so that is a bound. None was kept |
| Several calls' commands in one message and one frame | Not built. By the profile it would save about 6%, and a row's position would no longer be its frame's |

## The floor

Once rounds are shared, a worker has 70 to 75% of the cost. At 4 KB, 62% of that is the interpreter and 13% the kernel, and at 128 KB
51% and 16%. A call is about 1,400 function calls in a worker and 900 in the keepers, built-in ones included. Native code aside,
none of ours has more than 4% of its process. [What is left](cost-of-a-call.md#the-floor) is a lean server or compiling the whole path.

## Every gateway at the same numbers of callers

`benchmarks/cost.py` had given the peers 4 callers and rollbook 64 a worker. It now gives each 4, 64 and 256, in a fresh process. A gateway with
256 callers takes up to 7 s to serve each once, so whole laps are timed. To fit nine minutes, each is timed for only 2 s or a little more, and
the samples of 40 rollouts are checked.

**Both ratios are still missed, each at its best: 4.7 against 5, and 1.97 against 2. So is 1.6 ms.** From `benchmarks/cost.py` at `1d9dc77`, on Python 3.13 and an otherwise
idle 32-core AMD EPYC VM whose host was busy. It took 514 s. In ms a call; medians of three rounds, with ranges.

| 128 KB | 4 callers | 64 | 256 |
| --- | --- | --- | --- |
| Rollbook | 4.55 (4.33 to 4.88), not saturated | 2.53 (2.49 to 2.56) | **2.44** (2.23 to 2.47) |
| Agent Lightning | **10.96** (10.51 to 13.93) | 11.96 (11.32 to 12.08) | 20.68 (16.35 to 20.73) |
| NeMo Gym | 22.42 (20.29 to 23.30) | **22.30** (21.56 to 24.26) | 34.41 (27.11 to 35.04) |
| Pass-through | 0.97 (0.83 to 1.17) | **0.75** (0.73 to 0.97) | 0.79 (0.79 to 0.89) |
| The faster peer over rollbook | 2.53 (2.15 to 3.06) | 4.67 (4.54 to 4.77) | 8.37 (7.32 to 8.50) |
| The same, with the peer at its best | 2.53 (2.15 to 3.06) | 4.40 (4.15 to 5.45) | **4.71** (4.44 to 5.71) |

| 4 KB | 4 callers | 64 | 256 |
| --- | --- | --- | --- |
| Rollbook | 3.78 (3.76 to 4.44), not saturated | 1.84 (1.77 to 2.21) | **1.54** (1.39 to 1.70) |
| Agent Lightning | **2.74** (2.70 to 3.08) | 3.91 (3.55 to 4.41) | 4.78 (3.62 to 6.67) |
| NeMo Gym | **9.44** (8.57 to 9.47) | 11.61 (10.47 to 12.26) | 12.09 (10.98 to 12.40) |
| Pass-through | 0.46 (0.45 to 0.47) | **0.37** (0.36 to 0.47) | 0.43 (0.38 to 0.46) |
| The faster peer over rollbook | 0.71 (0.62 to 0.82) | 2.00 (1.77 to 2.40) | 2.81 (2.35 to 4.79) |
| The same, with the peer at its best | 0.71 (0.62 to 0.82) | 1.52 (1.24 to 1.68) | **1.97** (1.59 to 2.00) |

Times do not compare with [the earlier run](timed-runs.md#an-earlier-round), on another machine, where the pass-through took 0.42 and 0.19 ms.
At its best, rollbook's workers take 1.85 ms and its keepers 0.58 at 128 KB, and 1.10 and 0.44 at 4 KB. A worker is then 2.5 and 3 times a
pass-through that parses and records nothing. With 4 callers no round is shared, and at 4 KB Agent Lightning is the cheaper.
