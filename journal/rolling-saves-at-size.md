# A rolling save of 4,000 rollouts

**The problem.** With `snapshots_at_once=64` and snapshots that take no time, `Runner.save` took 14 to 43 s for 4,000 rollouts. The aim was 5 s.
The job, three hosts and the stub share three cores in every figure here, and the agents make 100 calls a second.

## Where the time went

`python benchmarks/job.py --rolling 64 --saves 3` took 15.9, 18.2, 15.4 and 14.5 s for its saves. The first snapshot came after 0.4 s, half after 7.2, 90% after 13.0 and the last after 14.2.
So there was no tail. In three saves of a like job, which took 13.8 to 18.7 s, the processes were computing:

| CPU in a save, s | The job | Workers | Keepers | In all, of 3 cores |
| --- | --- | --- | --- | --- |
| All of it | 11.2 to 15.8 | 8.4 to 10.4 | 9.8 to 11.3 | 70 to 75% |
| What the agents' calls take in as long | 5.7 to 8.6 | 3.6 to 7.9 | 4.1 to 8.0 | |
| The rest, for each rollout, in ms | 1.4 to 1.8 | 0.6 to 1.4 | 0.8 to 1.6 | |

The job's one thread was 80% busy, and its agents took half of that. Each rollout cost two HTTP requests, two commands to its shard and two replicated rounds: 8,000 of each.

**The limit** is about 2 s. A save must wait 1 s after its last snapshot [for a notice](preemption.md#the-rule). A save in one pause spends 0.17 ms of the job's CPU on a task, which is 0.7 s, and the agents take 40% of that thread meanwhile.

## What was built

`Roll.each` keeps its task for each rollout, and those tasks share requests. [An earlier batch](rolling-client.md#one-request-for-each-rollout) lost because every rollout stayed held until the slowest had settled. So:

| A rollout could wait for another's | Why it does not |
| --- | --- |
| Snapshot | Only the releases of one turn of the event loop share a request, and none waits for an earlier request |
| Shard | A hold shares only with its own shard's rollouts. They begin in runs of about 32 of a shard, so there are some to share with |
| Reader, for up to 3.5 s | A shared hold has `"wait": false`. One that is `sending` stays stopped, and is asked for again alone |

A shard has one hold under way at a time, and what is asked meanwhile shares the next. That wait costs no agent anything, since its hold has not begun.
The servers' path needed no other change: a request's rollouts on one shard were already one command. A roll of 4,000 idle rollouts on six shards now makes 659 requests and 668 commands, where it made 8,000 of each.

A job that pins no settings also sent a `start` for each task at its first rolling save, in case it had made no call. One listing now tells which have. That was counted in a test, and not timed.

| Other options, none built | Against |
| --- | --- |
| Ask for each alone if a batch is slow | An overloaded cluster would get all the requests again, and the batches too |
| Make the batch its last try, which needs no new field | That lapses the hold of a rollout that is `sending`, and marks its open calls as interrupted |
| Stream each rollout's answer | It would serve safe points too. But a stream that has begun cannot fail over to another worker |

## The second for a notice

It cannot go. A tool that a signal ends just before the last snapshot is told from a sound one only by a notice within the second after. That holds for a job with no child process too, whose agent may end on a remote tool's error.
But the second began after the commit, where the rule needs it only after the last snapshot. It now begins there, in a pause too, so the search for late forks and the commit run within it.
A checkpoint for which no gap was begun gets a whole one. Results and forks wait as before, since what follows their gap must not happen before it.

## Results

`benchmarks/job.py --rolling 64 --saves 3`, alternately on three cores of a shared machine. Each run has four saves, the last after a resume. The first row already has the other work on snapshots and on cycle collection.

| | Runs | `save`, s | The job's CPU, s | Half, 90% and all of the snapshots, s | Longest wait of a call in each save, s |
| --- | --- | --- | --- | --- | --- |
| Before | 3 | 11.3 to 16.5 | 8.6 to 13.4 | 5.0 to 7.3, 9.2 to 13.1, 10.2 to 14.6 | 0.09 to 0.94 |
| Shared requests alone | 1 | 3.4 to 4.0 | 2.4 to 3.0 | 1.1 to 1.4, 1.8 to 2.2, 1.9 to 2.4 | 0.08 to 0.91 |
| And the early gap | 3 | **2.9 to 4.4** | 2.0 to 3.3 | 0.9 to 1.9, 1.5 to 2.7, 1.6 to 2.9 | 0.05 to 0.69 |

Each wait over 0.3 s came with a block of the agents' loop, as long as a full cycle collection. The early gap's gain is smaller than the saves' spread. From the last snapshot to the end of `save` took 1.5 to 1.8 s before any change, 1.5 to 1.6 s with shared requests, and 1.2 to 1.3 s with it.
That last figure includes other work on the end of a save. On a borrowed 32-core VM, one run gave 3.6 to 4.4 s. Its other runs were lost, to a time limit and to a host that took the cores away.

## What stands in the way

- The snapshots take 1.6 to 2.9 s, and the job's thread is busy throughout, partly with its agents' calls. The second for a notice follows.
- A hold at a safe point is still a request of its own, as are those of an agent with forks of its own. Such an agent also costs a listing, which passes over all rollouts. That was read, and not timed.
