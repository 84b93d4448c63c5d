# The slowest host's share

**The aim** was a stall of at most 1.5 times a calm cluster's with one host at a third of its speed, and half of 0.4.0's stall.
**A host that stays slow is no longer the last,** in any of 17 checkpoints on 16 separate hosts. But other hosts lost their time in bursts there, so those runs do not show the ratio.
On one machine it is 1.4 to 1.7 with `each`, and 1.1 to 1.8 in a plain pause, so **the aim is met only in some runs. A calm stall is as long as before.**

## The problem

These are `benchmarks/reopening.py` with `each`, at 40,000 rollouts on [16 separate hosts](a-slow-host-among-sixteen.md), before any change. A row is one run of six pauses, in ms: the median, and the worst.
The limit is 28: [a prepare of 18](where-the-time-goes.md#the-limits), and 10 for the release.

| | Stall | Prepare | Last reply | Last queued call | CPU a call |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, calm | 88, 248 | 27 | 49 | 64 | 7.1 |
| `443d34af`, calm | 95, 194 | 31 | 55 | 57 | 7.5 |
| 0.4.0, one host at a third | 209, 554 | 37 | 141 | 171 | 7.3 |
| `443d34af`, the same | 285, 517 | 45 | 114 | 244 | 7.5 |
| The same again, later | 146, 235 | 35 | 78 | 106 | 7.0 |
| The same, with no shedding | 289, 593 | 46 | 180 | 252 | 6.8 |
| The same, with no hand-overs by load | 170, 214 | 39 | 81 | 123 | 6.9 |

Two runs of one commit differ twofold, so the switches show little. CPU a call has not risen: the ruler counts 0.8 to 1.7% more instructions than for 0.4.0, with all of this page's changes.

**What is left at a commit with `each` is no wave.** Of about 240 calls, half are held or queued, mostly the last batch's. The rest are ordinary calls of rollouts that have gone on, which happen to be on their way.
So the stall is the prepare and the longest queue of any worker at that moment. And that moment is the busiest: rollouts that were let go together call 1.3 times as often as usual.

**The slow host's load came back.** [Shedding](shedding.md) goes by how long requests wait, so it settles where a worker can just serve its calls, and ends once the worker is prompt.
Over six pauses the slow host served 100, 143, 166, 204, 246 and 203 calls a second, where a sound one had 390. It was last in the final three, with its loops 94 to 100% taken. Its leads left within seconds, and stayed away.
With agents that follow redirects, on one machine, such a worker kept 84 to 97% of its rollouts into a plain pause.

## What was built

**A worker that has been late keeps only a share that fits its speed.** Its speed is the part of the time that it wants a core in which it has one, by the kernel's counts of waits and of stolen time, over about 8 s.
Below two thirds of the middle worker's, the share falls with the square of the speed, so it is a quarter at a third. It rises in proportion once the middle worker's requests wait for over 12 ms.
Speed hardly depends on load, so the rule cannot feed on itself, and it holds while the worker is prompt. So `Rollbook-Behind` stays on, and our clients stay away.

[The model](experiments/slow_host_waves.py) has twelve workers and five plain pauses. Each cell has the median and worst wave in s, and the share of calls that moved.

| Load, and hosts | No shedding | By waits | And by speed |
| --- | --- | --- | --- |
| 45%, calm | 0.17, 0.17 | The same; 0% | The same; 0% |
| 45%, one at a third | 0.51, 0.52 | 0.31, 0.33; 4% | **0.18, 0.19;** 6% |
| 45%, one at half | 0.33, 0.33 | 0.30, 0.31; 1% | **0.19, 0.20;** 3% |
| 75%, one at a third | 0.88, 0.88 | 0.35, 0.44; 5% | 0.32, 0.34; 5% |
| 45%, one of only three at a third | 0.51, 0.51 | 0.34, 0.38; 12% | 0.23, 0.23; 22% |
| 55%, half of them at half | 0.41, 0.43 | 0.37, 0.38; 9% | 0.37, 0.38; 10% |
| 60%, all at 30 to 60% in turn | 0.65, 0.68 | 0.57, 0.73; 15% | 0.58, 0.72; 14% |

So shedding stays: it is all that moves calls, since a host at a third of its speed was never quarantined.

Three smaller changes are for every pause with `each`:

| Change | By itself |
| --- | --- |
| A reopening looks up its rollouts' calls, where it went through all of a worker's calls three times | That was 8% of a worker's CPU in a profile. In the last 6 s of a pause, loops ran for 27 to 38% of the time, against 31 to 40 |
| The names that a pause has reopened for are freed 2 s after the commit | On the 16 hosts, a worker with nothing to send had reported 6 to 11 ms after the order. It now took 0 to 2. The rig names three times as many rollouts as it has, so a real job gains less |
| At the commit, flowing calls no longer stand aside for the last few held replies | Not measured by itself |

## With real processes

On the 16 hosts, one run each:

| | Stall | The last host |
| --- | --- | --- |
| `each`, with no host slowed by us | 186, 278 | In five of six, one that lost 55 to 70% to its neighbours throughout. It had a fifth of its calls left, so the rule sees real stolen time |
| `each`, and one at a third too | 168, 249 | In four of six, the same one. Ours had 71 to 121 calls a second in every pause |
| `each`, one at a third, later | 205, 420 | In five of six, one whose stolen time went from 1 to 60% and back within seconds |
| A plain pause, one at a third | 863, 1,688 | Three others. `443d34af` had taken 1,136, 1,170 with no slow host, and 2,142, 3,326 with two |

On six cores of a shared machine, the slow host had two, and the other hosts shared four with the agents. `443d34af` and the new code took turns. These are each run's median, in ms.

```sh
python benchmarks/reopening.py here ../old . --hosts 4 --shards 8 --rollouts 2700 --routing base-url --uplink 0 \
  --warm 24 --hold 8 --play 6 --checkpoints 5 --restore 0 --slow 1   # For calm runs, add --speed 1.
# For `each`: --checkpoints 6 --early 7 --gap 0.02 --admit 1 --prepare '{"name_sending":true}' --go_on 1 --sending new
```

| | Calm: before, after | One at a third: before | After | Worst pause: before, after |
| --- | --- | --- | --- | --- |
| `each`, four hosts | 75, 76 | 113, 194, 128 | 106, 128, 114 | 469, 219 |
| Plain, four hosts | 409, 418 | 519, 472, 491 | **459, 596, 564** | 697, 669 |
| Plain, three hosts with 2,025 rollouts | After only: 238 | 544, 427, 468 | 429, 308, 383 | 621, 489 |

With `each` that is 1.4 to 1.7 times the calm stall, and was 1.5 to 2.6. With no hand-overs the new code took 148, so those stay too.

**The plain pause on four hosts lost,** in two runs of three. There the sound hosts' wave is already short of cores, and they took on a quarter more calls. With no shedding at all it took 472. Among sixteen they take on a twentieth more.
On three hosts, where the sound ones had two cores each, it won every run. It then took 1.3 to 1.8 times the calm stall, against 1.8 to 2.3. On four, a steady call's p99 was 181 to 404 ms, against 589 to 1,104 before.

Two trials on a 32-core VM showed nothing. In the first we ran four clusters at once, which overloaded all of them. In the second the VM's own host was busy. Its one quiet run of the new code had plain stalls of 303 calm and 360 slow.

## What stands in the way

- **Bursts of stolen time.** A host that loses 60% for a few seconds has a queue before any rule knows. In the worst such pause its last queued call took 378 ms, and the last reply 282. Replies must leave on their calls' connections.
  Our own clients move only after a reply, seconds later. Redirecting their new calls at once would halve such a worker's load, and make each fetch its history again. That was not built.
- **A host whose every wake-up is late.** With a fifth of its calls, the one that lost 60% still took 20 to 72 ms to close its gates, where the median took 6 to 18. A prepare must hear from every worker.
- **A calm stall is mostly the way to the workers.** The last replies of sound hosts came about 50 ms after the commit was sent, but 3 to 17 ms after their workers heard of it.
  The request waited 4 to 21 ms in its coordinator's busy loop, which then needs about 10 more to tell 64 workers. Half of 0.4.0's stall would be 44 ms with the prepare, against a limit of 28.
- **A plain pause is its wave.** A profile gave 0.3 ms a waiting call. A sixth of that is writing requests to the model, and no other line has over 3%.
- A core that is slow, with no wait that the kernel counts, has only the rule by waits. And a slow keeper that is never overloaded keeps its leads.
