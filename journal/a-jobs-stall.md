# The stall that a job on `Runner` gets

## The problem

The published stall came from a rig whose agents cost nothing, and whose trainer took no snapshots. `benchmarks/job.py` runs the manual's loop instead: 4,000 agents on the OpenAI SDK, in the trainer's process, at about 120 calls a second.
It had four cores of a shared VM, with three hosts and the stub. A call's wait is all that it took beyond the model's 0.5 s, from when its tool was due to end.

| At `443d34af` | 1 KB, six saves | 100 KB, three saves |
| --- | --- | --- |
| The longest wait in a save, s | 1.3 to 2.6 | 5.4 to 7.3 |
| The longest block of the agents' loop, s | 0.8 to 1.0 | 3.8 to 4.0 |
| The same with no save, s | 0.6 | 0.7 |
| A typical call's wait with no save, s | 0.013 | 0.013 |
| **The limit, s** | **0.05** | **0.16** |

The limit is a prepare and one reopening (11 and 10 ms), a call's usual 13 ms, a task for each snapshot (16 ms), and one copy of every snapshot's lists and dicts (6 ms, or 118).
Each was timed alone. The strings need no copy, since they cannot change.

## Where the time went

One save at 1 KB, whose longest wait was 1.59 s. The times are from the start of `save`.

| From, ms | To | What | The job's process |
| --- | --- | --- | --- |
| 0 | 167 | Letting go of the last folder | Computes, and waits for the cluster |
| 167 | 179 | The prepare | Waits for the cluster |
| 179 | 883 | 8,000 tasks and 4,000 timers are made, before any snapshot | Computes. **589 ms are one full cycle collection** |
| 883 | 1,039 | The snapshots: half by 962, 90% by 1,024 | Computes, in one turn of the loop |
| 1,039 | 1,213 | Those tasks end | Computes, in one turn |
| 1,213 | 1,355 | Four requests to reopen, one after another | Serves the first agents, and waits |
| 1,355 | 1,410 | The last held replies are read | Computes |
| 1,428 | 1,504 | The commit | Waits |
| 1,504 | 2,516 | [A notice's gap](preemption.md) | Serves calls |
| 2,520 | 3,624 | The tasks' points, the file and tidying | Computes. **569 ms are a second full collection** |

At 100 KB the snapshots took 3.1 s of one turn, of which 2.8 were JSON, written and parsed again.
The cluster was idle for nearly all of the pause. The last calls were last because every rollout waited for every other's snapshot.

A full collection walks 670,000 objects, about 130 for each rollout, and takes 0.5 to 0.6 s. One came about every 8 s with no save at all, and each save set off two more.
