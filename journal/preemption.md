# A preemption notice

**The problem.** The manual said to take a checkpoint, and then to stop the nodes. But a scheduler sends SIGTERM itself, to everything at once. The workers left within 2 to 5 s.
Slurm signals every process of every step, and not the batch script. So the example's trainer heard only as its 40 s of grace ended, and saved nothing.

## Telling a notice from a stop

One host's SIGTERM must still be a quick stop, or every rolling update would wait.

| Option | Why not |
| --- | --- |
| Every node waits `notice_s` after SIGTERM | It delays each host of a rolling update, and so could not be on by default |
| The examples shield the nodes, with a `preStop` or a trap | Each scheduler needs its own, and Slurm signals the nodes' children too |
| The node asks its peers | Two that ask at once can each see the other as staying |
| **A worker notes its signal in the run's record, and stays if the rest have no majority** | Chosen. The record orders the notes, so the host that the ledger cannot spare always sees it. Only this was built |

A note names an incarnation, so none outlives a restart. A cluster with no archive and no `Runner` notes nothing, and stops as before.
A keeper that gets the signal ignores it if its host's workers have had it too. etcd cannot be made to, so its node starts it again, and calls flow meanwhile.

## When it ends

For a plain trainer, at the first saved checkpoint that began after the notice. That is too early for `Runner`, which still reads the checkpoint and tidies after its commit,
and whose trainer may save a step of its own. So a job that has [the claim](claims.md) says when. One that does not answer within 5 s is not waited for.

## In the trainer's process

`Runner` sets a handler, since SIGTERM would end the process before any save. It waits for nothing, because it may have interrupted the holder of a lock. A thread sends the signal again after the save.
A main thread that is stuck in a collective runs no handler, and a Ray actor cannot set one, so the runner also hears from the cluster.

Surviving the signal made a new way to be wrong. The same signal reaches sandboxes, whose commands may then exit with any code, and the last save would keep their rewards. So such a sandbox counts as lost, by [a rule for every agent](#the-last-moments-before-a-notice).

## Measured

Once, on three cores: 500 agents, five hosts of two workers with etcd, and SIGTERM to every process. The job had saved and gone after 4.2 s, and the cluster after 7.5 s.
Only etcd was started again. In a new cluster, all 500 went on exactly.

Two runs of a loop on `groups` had 48 tasks twice each in `Processes` sandboxes, whose commands exit with 0 at SIGTERM. A sandbox was killed every 2 s, and the job was ended 31 times in all:
8 by SIGKILL, 6 by SIGTERM, 8 with its sandboxes, and 9 with its cluster too. Each task was trained on once, and all 192 rollouts were whole and exact.
From signal to exit took 0.5 to 19 s. [The slow ones](#why-a-last-save-was-slow) were traced later. One run first met its time limit, since the kills starved its last sandbox.

Saving in time made a new fault under Slurm 22.05. A job that exits within its grace has failed, and is not requeued. So the example's script requeues a job that has a `PreemptTime`.

A keeper at first gave its workers 3 s to note the signal. etcd once took that long to stop, and the keeper's one read waited it out and succeeded just before their writes. It now counts reads.

## Why a last save was slow

We had blamed the wait for a killed sandbox's receipt. `benchmarks/notice.py` showed three other causes, and two of them left no save at all.

| 16 sandboxes, one core, one run each | Before: s, tasks kept, replies kept | After |
| --- | --- | --- |
| SIGTERM to the job | 2.2, 16, all | 2.5, 16, all |
| And to its sandboxes | Killed at 30 with no save | 3.3, 16, those of the save before, since all had died |
| A quarter are in tools of 100 s | 23.1, 12, and the other four lost whole | 11.2, 16, 100 for the 108 at the signal |
| The same, with a save under way | Killed at 30 with no save | 10.9, 16, 72 for 87 |

- **Python never ran the handler.** While sandboxes die, other threads start processes, and one of those took the signal. The main thread slept on. A thread now reads the signal from `set_wakeup_fd`, begins the save, and wakes the main one.
- **Each try waited a third of the notice** for a sandbox that was in a tool or dead, and its request could not be told that it had died. A request now waits a second.
- **A save under way waited two minutes,** with the lock.

Every roll now stops waiting a third of the way into the notice. It then rewinds the tasks that it lacks, and has them with their last snapshots. An ordinary roll does that for a sandbox that has died.

With 4,000 agents in the trainer's process, whose snapshots take 1 s, 512 at once, an ordinary save took 27 s on three cores. The last one took 24.7 s, and then 17.8 s once the rewound were held in batches and not looked up one by one. It had all 4,000, a quarter with new snapshots.

| Other ways to keep those tasks | Against |
| --- | --- |
| Leave them out, or keep the save before | One or the other loses progress, as in the table |
| Rewind them at the resume, so that no healthy sandbox is stopped | A rewind reaches only the restored checkpoint, and a new cluster would have to load several |
| Abort the roll that is under way | A large fleet's roll is longer than any notice, so nothing would be saved |

## What is left

A snapshot that has begun may take its whole limit. 
SIGTERM to every node just after a plain trainer's checkpoint waits out the notice, since nothing says that no other is coming.
Stopping at once if no call has come since would be a guess: the trainer may have trained a step meanwhile, and still commit it. SIGINT says so, and a `Runner` does.

## The last moments before a notice

**The problem.** A preemption's signal reaches sandboxes, tools, judges, the trainer and the nodes in any order. Whatever it ends first looks like an agent that failed by itself, so sound rollouts were saved and trained on with a reward of 0.
`InSandbox` looked for a notice once, before its judge. Three more checks, after the judge, after a snapshot and at the cluster, each narrowed one race. Async agents had none.

### The rule

An outcome, an error or a snapshot counts only after `Notices.settle`: an answer from the cluster, a gap of 1 s, and another answer. Until then an outcome is not finished in the ledger, given to the trainer or written to a folder, so nothing has to be taken back.
The gap begins at an answer because SIGTERM stops etcd, and no node can note its signal until that is back.
A signalled worker leaves after 20 s without its store, so the job waits no longer. For the rest of such an outage, it goes by its own signals alone.

If a notice has come since the agent began:

- Its outcome or error is dropped, and the task is rewound without spending a try.
- Its snapshot counts only if the agent is still at work after the gap, and shows that it was spared. A sandbox's command must still run, and `rollbook exec` must have noted no SIGTERM there, since an agent may take long to stop. For an async agent, the signal must not have reached the process's children.
- A save that has a doubted snapshot is taken again, with that task rewound. Before its third and last try, every agent that has met the notice is rewound to its latest trusted snapshot.

An idle child process shows whether the signal went to the job's process group or cgroup. It needs no handler, so it also tells a runner in another thread. A job that has had no other child, and has only its ancestors in its process group, keeps its snapshots.

| Other options, none built | Against |
| --- | --- |
| Save at once, and take it back at a notice | The trainer may have used it, and a job with no handler dies before it can take anything back |
| Keep no snapshot after any notice | The last save would add only outcomes, even where the signal reaches only the trainer |
| Wait out the gap inside a pause or a hold | Calls would wait for it. A save now waits after its commit |
| Keep an async agent's snapshot if it outlives the gap | It has noted its tool's death as a result, and goes on. The table's "tool in mid-task" is that case |

### What it costs

Each result, failed try and fork comes a gap later, and so does each save that has a new snapshot or outcome. Waits overlap, and share their requests. Forks that are asked for together share a gap. A last save waits one more gap before it begins.
A save's gap now [begins at its last snapshot](rolling-saves-at-size.md#the-second-for-a-notice), and not after its commit as in this table.

| One host, three shared cores, two runs each | Before | After |
| --- | --- | --- |
| From an agent's end to its result, of 300 in 5 s: median | 0.014 to 0.018 s | 1.02 to 1.03 s |
| The slowest 1% | 0.03 to 0.04 s | 1.10 to 1.13 s |
| `save` with 50 async agents, after the first | 0.10 to 0.14 s | 1.10 to 1.14 s |

Where the signal reaches every process, as under Slurm, the async agents of a job that has child processes go back to the save before the last. Before, they kept that progress, with their tools' deaths in it.

### What the rule cannot see

A signal that comes over a second before any notice still passes for the agent's own failure, since nothing tells the two apart. So does one that goes only to tools on other machines, or in another process group than a job that has no other program. Both are [known issues](../docs/known-issues.md).
