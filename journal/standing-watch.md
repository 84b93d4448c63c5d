# Looking ahead all the time

## The problem

On 16 VMs at 4,000 rollouts, a prepare with `each` took 113 ms against a limit of 18, with the loops asleep. Leaving out its look ahead had also had a price:
the first prepare that met a stalled shard or a frozen worker closed the gates for up to 8 s. At 100,000, one shard's slow answer kept them closed for 5.7 s.

| Serial steps on those VMs, in ms | With `each`, going on | Plain | Now |
| --- | --- | --- | --- |
| The trainer's connection and request, twice | 15 each | 15 each | The same |
| A read of the store | 7 to 13 | Beside the roll call | None |
| The roll call | | 10 to 45 | None |
| Writing the pause | 7 to 16 | 6 to 27 | The same, with no probe |
| The close: the slowest worker | 15 to 64 | 21 to 45 | Not through its keeper |
| The same round: the slowest shard | 29 to 74 | 30 to 72 | Only if plain |
| Writing `prepared` | 5 to 12 | 6 to 27 | Only if plain |
| The release: a read, and a write | 8 to 15, and 6 to 13 | | The write |
| Permissions and sends, at the slowest host | 82 | 118 to 179 | The same |
| Seal, decision, witnesses | Not waited for | 35 to 67, 7 to 15, 45 to 75 | The same |

## What was built

The worker that began the last pause reads the store, calls the roll and asks the shards for doubts every second. Clients keep to one worker, so it usually gets the next prepare. Any other looks ahead in the request, with the gates open.

A look proves that each shard has fenced the lost workers, and that none of those can still send. That stays true for as long as the roster does not change, whatever the clocks say. The worker must have seen every version of the record since,
because another could have joined and left unseen. The limit of 2 s on a look's age only keeps doomed pauses from starting.

So with `name_sending` the first write already says `prepared`. The workers' answers say who is quiet, as before, and the figures are stored afterwards. **What it costs:** that answer's `delivered` is the look's, and so up to 2 s old.
A stall that began in the last 2 s, or 4 s for a shard, still meets closed gates. And a shard that stalls then is found only by the commit.

## Each change by itself

`benchmarks/rounds.py` runs the real code in the simulator: 16 hosts of 4 workers, 500 calls a second, and processes that lose 6 to 50% of their time in bursts. It is a model, with no HTTP, and the old code came out a fifth quicker than on the VMs.
Figures are in ms, over 30 checkpoints with the same bursts. [The switches](patches/standing-watch-trials.patch) are kept.

| Mean prepare, mean stall, worst stall | With `each`, going on | Plain | Kept |
| --- | --- | --- | --- |
| Before | 81, 149, 192 | 166, 319, 483 | |
| The standing look | 62, 134, 199 | 169, 321, 511 | Yes |
| That, and asking workers directly | 50, 118, 185 | 142, 276, 474 | Up to 128 workers. The looks keep the connections warm |
| That look, and no wait for a roll call | | 113, 266, 442 | Yes. The ping still goes, so that sends end sooner |
| That look, and both followers at once in a pause | 64, 133, 203 | 166, 308, 432 | No: within the noise |
| All that were kept | **52, 115, 151** | **107, 246, 354** | |

The model flatters two of them. A message costs a real coordinator more. And its calls never stand aside, so its roll call saves no second round of doubts, as a real one can.

With `--hosts 64 --workers 16 --shards 128 --calls 0`, five idle checkpoints took 398 ms before and 324 after, in the mean. The four rounds that are left each wait for the slowest of 64.

## With real processes

`2590867f` and `6016d264` took turns on a quiet 32-core VM, three times, with five pauses a run. Each cluster had eight cores, of which 30% was stolen. The first pause of a run has no look to go by, and is counted. The rig checks no promise.

```sh
E="--early 7 --gap 0.02 --admit 1 --go_on 1 --sending new --prepare '{\"name_sending\":true}'"; S="--hosts 8 --rollouts 500"
python benchmarks/variants.py --cores 8 each4=". $S $E" plain4=". $S" each40=". $E" \
  --all "--routing base-url --uplink 0 --warm 18 --hold 8 --play 3.5 --checkpoints 5 --restore 0 --boot 14 --steal 0.3"
```

| A worker's share, and the median and worst of 15 in ms | Prepare before | After | Stall before | After | The three runs' median stalls |
| --- | --- | --- | --- | --- | --- |
| 4,000 on eight hosts, `each` | 92, 150 | **51, 82** | 157, 197 | **82, 154** | 121 to 166, then 77 to 94 |
| The same, plain | 101, 132 | 81, 108 | 364, 462 | 317, 423 | 300 to 373, then 290 to 329: within the noise |
| 40,000 on three hosts, `each` | 85, 126 | **42**, 145 | 147, 188 | **105**, 213 | 143 to 170, then 84 to 123 |

## Standing aside for a trickle

At a reopening, a worker parses nothing until the held replies are written, which takes a round of their shards. Each batch of `each` counted as a reopening. The client sends one every 20 ms, so a worker with 625 rollouts stood aside again and again.
The rig sent one every 250 ms. Now only a batch that frees more than 24 of a worker's calls makes the others wait.

By itself, in those runs at 40,000, that cut what is added to a rollout's later calls in the pause from 38 to 33 ms at the median, and from 84 to 63 at p99. The p99 from a reopening to its reply rose from 45 to 49.
We had expected far more. Slower shards would make each wait longer, but that was not measured.

## Wrong guesses

- The first looks each added an entry to every log, for ever. The simulator's check for leaks found that. A leader whose fences are confirmed now answers from memory.
- A plain commit's median host had seemed to slow from 59 to 156 ms. It had not. The rig counts a host as done at its last report, and the votes are now asked for after the slowest permission, beside the seal and off the critical path.

## Argued, and not built

| Idea | Why not |
| --- | --- |
| A rollout waits only for its own shard, and for no round to all hosts | A worker that has not heard of the pause could admit a call after the snapshot, and then hold it. So the shard would have to choose the stamps, and that is [a roll](rolling.md) |
| Close beside the write | If the write failed, arrivals would already have the next epoch |
| Permissions while a reply is held | A retry or a cancel could no longer stop it, and a lost worker would leave all of them in doubt |
| Give up a slow close after 1 s | It would refuse prepares that now ride out a takeover |
| Overwrite the witnesses' note in place | It took 4 ms for 12, but the shards' syncs beside it take as long as before |
| The client picks the promptest coordinator | Bursts move from host to host within a checkpoint, and the watch would move with it. It already leaves one that is behind |

## What stands in the way

With `each`, two waits for the slowest host are left: its workers' close, and its last reply, which needs the worker, a leader and a follower. In the model they are 41 and 63 of the 115 ms.
A steady call on those VMs had a p99 of 112 ms, so a reply within 30 ms of its snapshot needs hosts that lose less time.
