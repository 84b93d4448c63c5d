# A host that is starved of CPU

**Decision:** a starved keeper leaves its leads to two prompt voters, and a follower of the run leaves a slow worker. [Pacing](the-wave.md) stays.

At 40,000 rollouts on starved VMs, stalls were 4.2 s and once 35, with 20,033 `ledger_busy`. We suspected pacing.
Unless they say otherwise, figures are from `benchmarks/reopening.py here` on eight cores of a shared machine, in ms. A pair is the median and the worst.
`--starve` moves some of one host's processes to one core, and `--stolen` takes a share of that.

## What is starved matters

One run of two checkpoints each, before any change:

| Starved | Stolen | Prepare | Stall | Steady p99 | 503s |
| --- | --- | --- | --- | --- | --- |
| Nothing | | 72, 93 | 710, 773 | 72 | None |
| The host | 0.5 | 403, 619 | 1,191, 1,550 | 9,111 | None |
| The host | 0.7 | It was quarantined within 11 s | | | |
| **Its keeper** | 0.85 | 1,084, 1,981 | 2,134, 3,075 | 12,148 | 2,765 `ledger_busy` |

Only the last looks like the VMs: refusals as the load begins, and prepares of seconds, before any reply is held. Every worker's rows queue for that keeper's shards, and each round of a checkpoint waits behind them.
Nothing moved its leads, since [quarantine](quarantine.md) looks only at workers. **We did not reproduce the stall of 35 s,** which was one queued call.

**Pacing is not the cause.** With the host starved at 0.45, three runs each in turn stalled for 856 and 1,328 with it, and 986 and 2,602 without. Hosts had 41 TCP timeouts against 1,070.
The last held reply does come later, at 454 against 127. In one of the paced runs, the host was quarantined.

## Giving up the leads

A keeper measures how late its timers are, which needs no account of stolen time from the kernel. It gives up a shard once it has been 15 ms late for three seconds in a row, and 50 ms in two of them,
if it runs for under 75% of the time and is five times as late as both other voters. It leads again after four times `quarantine_s` of promptness, which doubles each time.

With the keeper starved at 0.85, each pair of columns is from three runs each, in turn:

| | Before | **As chosen** | Before | The first version |
| --- | --- | --- | --- | --- |
| Stall | 1,044, 2,168 | **537, 586** | 810, 1,055 | 564, 639 |
| Prepare | 256, 1,658 | **69, 74** | 165, 243 | 65, 84 |
| Steady p99 | 9,313, 12,455 | **109, 110** | 1,063, 6,750 | 94, 141 |
| `ledger_busy`, in all | 4,593 | **None** | None | 427 |

The leads moved 6.5 to 7.7 s after the load began. The first version's refusals began at 5 s, before it gave anything up, and ended within about a second of the takeovers.
The chosen one is no quicker, so **the first seconds of a jam can still cost 503s.** Whether they do varied from run to run.

### What we had wrong

The first version needed only 15 ms and one prompt voter, and rested for 30 s.

- With no leads the keeper seemed prompt, and took them back while it was still starved. A resting keeper now counts as starved from 4 ms.
- On 32 hosts with 100,000 rollouts and a rack cut off, keepers gave up leads 23 times in three minutes, at 20 to 50 ms. Shards with two voters went back and forth, and one prepare took 12.7 s.
  Such a shard needs the starved copy for every entry, so a hand-over gains nothing. It also interrupts the filling of the third copy, and the old leader may have to fold its book afresh before anything is confirmed.
  We did not prove that this made that prepare slow: one of the four shards that readers then missed had not just changed its leader.

The second version took back no lead while its shard had a learner. A drain of the new leader then never ended, since each waited for the other. A keeper now relieves a leader whose copy is leaving, and hands over again if it is still starved.

A hand-over may fall in a pause. In 30 simulated pauses with a keeper starved from the prepare on, the commit took 90 and 360 with it, and 280 and 510 without.

### A starved worker

Leaving all distance out of the bar for halting put a sound worker in quarantine in three of four simulated runs. Round trips were 40 ms, and its own up to 40 more. So halting must also outlast a usual answer.

Plain clients ignore `Rollbook-Behind`, so a worker that is starved, but runs too much to be quarantined, keeps its load. We tried [closing the connections](patches/close-when-behind.patch) that get that header, so that they choose again.
With 2,700 rollouts and the host starved at 0.4, three runs each stalled for 1,271 and 1,608 with that, and 1,374 and 1,792 without. That is within the noise, and only the runs with it had errors. **This case is open.**

## What is left of the stall

With no limit on the agents' uplink, and nothing starved:

| A worker's share of | Prepare | Last permission | Last acknowledgement | Sealed | Commit | Stall | Floor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 rollouts | 54 | 18 | 21 | 38 | 59 | 114, 118 | [About 90](checkpoint-rounds.md#what-the-promises-need) |
| 40,000 | 61 | 40 | 141 | 181 | 203 | 263, 264 | |

The limited uplink takes the second to 710. So one machine shows no large wait of ours: the rest is the agents' links, and on VMs the slowest host of each round. **We removed nothing here.**

## Ranks that fall behind

At 100,000 rollouts, ranks were 8 s behind at p99. A pause does not do that: through two pauses of 20 s at 2,500 rollouts, the worst lag was 0.4 s.

A rank reads in rounds of eight requests, and waits for the slowest. A request of four rollouts takes about 30 turns of its worker's loop, half of them before its first byte.
So one worker with turns of 25 ms holds the rank near the 47 rollouts a second that it needs, and that worker is too little behind to say so.

We added such turns to the twelve workers of a drill, and read 200 rollouts three times each, in turn. With sound workers a rank read 218 to 336 a second.

| Rollouts a second | One worker has turns of 25 ms | All have turns of 20 ms |
| --- | --- | --- |
| As it was | 33, 160, 56 | 24, 22, 25 |
| **It leaves a worker that takes 0.25 s, and three times the usual** | 144, 180, 156 | |
| Samples are built for half as long as the last turn took, and not 1 ms | | 29, 26, 29 |
| Requests twice as large | | 24, 25, 27 |
| All three | 153, 170, 148 | 31, 33, 33 |

Longer slices were not kept, since several readers on one worker would lengthen each other's, and calls would wait. That this caused the 8 s is an inference. A rank still fell behind while most workers were saturated, so [a window has replaced the rounds](sliding-window.md).

## 503 `overtaken` with no fault

A drill of 18,828 replies had two, and both were the same story. A client with no key ignored its reply, retried, and was replayed it. It then asked for a second sample, with a count of 0.
That request equals a first try that comes after its retry was given another client's reply, so [it is turned away once](keyless-retries.md#a-try-that-comes-after-its-retrys-answer), and its retry is served.
Neither load nor a pause has a part in it. The rate fits the 62 of 1,411,770 at 100,000 rollouts. The rule stays, since serving such a request can make a row that nobody saw. A key avoids it.

## On separate machines

**The question.** With the hand-over, what is the worst of 20 stalls at 4,000 and at 40,000 rollouts on 16 hosts? The stall of 35 s came only on VMs, and one machine cannot carry 40,000.

At `96ce2f2`, the drill's worst of 20 was 1.4 s at 4,000 and 5.8 s at 40,000, with medians of 0.76 and 1.9. [Another page](earlier-figures.md#checkpoints-under-load) has a table.
The median host had 60% and 25% of stolen time. No older commit ran beside these, so they show neither a gain nor a loss, only that 35 s did not recur.
The worst at 40,000 had a slow host as its coordinator, whose workers were quarantined during that pause. The drill's plain agents then tried them 218,032 times in three minutes.
