# The runner's own work for 40,000 tasks

**The problem.** A job's one thread serves all of its tasks, so its work must grow no faster than their number. Nobody had timed it beyond 4,000.

## Where the time went

`benchmarks/tasks.py` runs `groups` on a real cluster, with sandboxes that cost nothing and agents that make no call. These are the job's CPU for each thing, in ms, from one run on four cores of a shared machine.

| Phase | For each | 400 tasks | 4,000 | 40,000 | The phase at 40,000, in s |
| --- | --- | --- | --- | --- | --- |
| Start | task | 1.7 | 1.4 | 1.9 | 77 |
| Polls | second | 11 | 21 | 164 | |
| Save | task | 1.6 | 1.6 | 2.5 | 127 |
| Fork | fork | 27 | 39 | 217 | |
| Release one task | release | 3.8 | 4.4 | 26 | |
| Rewind | sandbox | 4.6 | 5.9 | 23 | |
| Next group | group of 8 | 21 | 46 | 185 | |
| Restore | task | 0.09 | 0.03 | 0.14 | 10 |
| Start again after it | task | 1.7 | 2.1 | 2.1 | 87 |
| Result, for half of them at once | task | 2.7 | 4.5 | 13 | 270 |
| Release the other half | task | 0.9 | 1.1 | Cut off after a minute | |

The job's thread was busy throughout. **The limit** is its requests: one for a start, three for a result and one for a release, at about 0.4 ms each on a connection that is open. A save needs 0.17 ms for a task, as in one pause.

## Real sandboxes

`benchmarks/sandboxes.py --sandboxes 64 --tool-s 2` runs agents in `Processes`. A start of all took 3.7 s, and a restore 0.3 s and 3.3 s more until each had a reply.
But a save took 12 to 14 s, where the longest tool takes 4, and **added 9.7 to 12.1 s to a call**. With 200 sandboxes, the saves lacked tasks.
The snapshots' threads spent 90% of their time reading the status of every process of the machine, to see whether their own had stopped.
