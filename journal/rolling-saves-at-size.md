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
