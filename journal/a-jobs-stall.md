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

## What was changed

1. **A snapshot is copied in the pause, and encoded after it.** That is in [the job's file](a-jobs-file.md).
2. **Snapshots begin 16 to a turn of the loop.** Reopenings, replies and tools go on between. A loop whose turns are slow would stretch the pause, so more begin at once if all would not have begun in 3 s. One that begins late has less than its limit, so that the pause ends within its own.
3. **Agents that are in a call go first,** oldest call first, and one that calls during the pause goes before all. The HTTP client notes its calls in `system/open_calls.py`. That sets only an order: a rollout that a reply may still reach waits as before. These begin 512 to a turn.
4. **The loop sleeps for 0.2 ms between its turns.** A busy loop lets go of the GIL for microseconds, which wakes the HTTP client's thread too late to take it, and starts that thread's 5 ms of patience again.
5. **Full collections are rarer, and never in a pause** (`trainers/collecting.py`). The last of `gc`'s thresholds rises with the running tasks, from 10 to about 120 at 4,000.
6. **The HTTP client's timeout was a cycle.** It was old by the end of its call, and kept the request, its body and the reply until a full collection. With rare collections that would have been gigabytes.

Each was turned off alone, with eight jobs at once on a 32-core VM. They slowed one another, so compare within this table only. These are each run's median of its saves' longest waits, in seconds, before the turns of 512 were added.

| | 1 KB | 100 KB |
| --- | --- | --- |
| Before | 2.33, 1.78, 2.35 | 10.8, 19.2, 24.4 |
| All of it | 0.16, 0.19 | 0.39, 0.35 |
| All snapshots in one turn | 0.64, 0.43, 0.56 | |
| In the tasks' order | 0.86, 0.72, 0.87 | 1.80, 2.12 |
| With no sleep | 0.41, 0.40, 0.35 | |
| With the collector left alone | 0.82, 0.62, 0.71 | 1.04, 1.74 |
| All of it, and `name_sending` | 0.15, 0.14, 0.20 | |

A third round of the rows with two figures ran out of time. In one round, two jobs on the old code failed the benchmark's check, and its messages were not kept.
That check then took the last checkpoint for the restored one. A frozen worker makes a job go on from an earlier one, as the manual says, so it now finds the one that fits. The failure has not come back, and that cause is not proven.

**`name_sending` gains nothing here, and `Runner` does not use it.** The whole prepare takes 11 to 23 ms on three hosts, and agents in the job's process read their replies at once. It would also need a wait for each agent's forks, which a reply could still reach during its snapshot.

## After

`benchmarks/job.py --step-s 2 --warm-s 3` ran on four cores of a busy VM, on each commit in turn, three times. The new code made 18 saves of each size, with the one after each resume, and the old 6 and 3 before the kill. Every check of rows, samples and snapshots passed.
These figures include the changes to the job's file.

| The longest wait in a save, s | `443d34af` | `2fc2109c` | Limit |
| --- | --- | --- | --- |
| 1 KB, each run's median | 2.02, 1.98, 1.85 | 0.12, 0.08, 0.08 | 0.05 |
| 1 KB, the worst | 2.33 | 1.07, then 0.76, 0.32 and 0.21 | |
| 100 KB, each run's median | 8.9, 8.1, 8.1 | 0.28, 0.36, 0.24 | 0.16 |
| 100 KB, the worst | 8.9 | 0.46 | |
| Nearly all in a call, 1 KB, one run | 3.0 at the median, 3.6 at worst | 0.43 to 0.54, and 1.98 after the resume | 0.05 |
| The same, 100 KB | Not run | 0.67 to 0.97 | 0.16 |

The 0.76 met a block of 0.55 s, which is a full collection's length. The 1.07 and the 0.32 met no block, and their saves' slowest 1% began at 0.22 and 0.08 s. They may be long replies that the `publish` before had aborted, but were not traced.
The last two rows add `--model-s 40 --tool-s 1 --publish 0`.

In a typical save at 1 KB, the first snapshot is now taken 0.11 s after `save` begins, half by 0.40 s, 90% by 0.66 s and the last by 0.72 s. No call waits for the last ones, and the loop's longest block is 0.03 s.

## Wrong guesses

- **That JSON was the stall.** At 1 KB it was 84 ms of 1,600. The collector and the tasks were the rest.
- **That small turns are always better.** Without the order they are worse than one turn, since the agents' own work stretches the sweep. For the same reason, when nearly all agents are in a call, turns of 16 with the sleep gave 1.4 to 1.8 s on the crowded VM, and 0.9 to 1.4 without it. On four cores, 90% of the snapshots were taken after 541 ms with 16 to a turn, 411 with 512, and 355 in one turn.
- **That the order did not help.** Its first version dropped the open calls before it had lined up the rollouts.

## Options for the collector

These were argued, and not built.

| | Why not |
| --- | --- |
| Hold it off only during a save | The collection then follows the save, and still comes every 8 s |
| `gc.freeze` | An agent's SDK client is a cycle, so every frozen agent would stay for good |
| Raise the first threshold, or disable it in a pause | A trainer's tensors in young cycles would keep the GPU's memory |
| [Collect by resident memory](collector.md), as a worker does | A trainer's memory swings by gigabytes for its own reasons |

**What it costs:** garbage in old cycles stays up to 12 times as long at 4,000 tasks, and as long as ever below 35.

## What still stands in the way

- **A full collection is as long as ever,** and may fall anywhere in a save but its pause. It takes 0.5 s with 4,000 agents, and 1.5 to 2.3 s when 3,700 are in a call. It came every 20 to 40 s in these runs, which save every few seconds. Only fewer objects for each task and each call would shorten it.
- **When nearly all agents are in a call, the wait is the whole sweep,** since the job cannot tell which replies are held. So it is for agents with another HTTP client. A snapshot's two tasks and its timer cost 30 µs alone, and two or three times that among the agents' cold objects. The workers know who waits, and a reopening's answer could say it.
- **The sweep is four times its limit or more,** 0.4 to 0.7 s at 1 KB, since it now gives way. Only the trainer waits for that.

## `publish`

With 3,700 replies under way it took 2.9 to 4.4 s. The stub's one process computed for 2.8 to 4.2 s of that, to abort those replies and to take their new tries. The runner's own requests to the cluster took under 0.1 s, and a `publish` with few replies takes 0.12 s. So that figure is the stub's, and nothing was changed.
