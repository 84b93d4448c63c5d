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

## What changed

| Cause | Change |
| --- | --- |
| `groups` looked at every group, and waited on a member of each, whenever one member ended | Each group tells of its own ending, and a heap gives the oldest |
| A release passed over all tasks, and copied the last save's. Each rewind passed over them too | Only the tasks that are named are touched |
| Each start, ending and reading of samples made a session and a connection | Requests about single rollouts share connections while they overlap. The last to end closes them, so a client still needs no closing |
| Two requests for each snapshot | [Shared](rolling-saves-at-size.md) |
| `Processes` read every process's status, and Python queued for its lock at each file | A shell lists the processes, `getpgid` picks the sandbox's, and only those are read |

The changes were timed together, but each has phases of its own: the connections the start, the heap the next group, and the shared holds the save. A result gains from the first two.

| Phase, in ms of CPU | For each | 400 tasks | 4,000 | 40,000 | The phase at 40,000, in s |
| --- | --- | --- | --- | --- | --- |
| Start | task | 1.2 | 0.8 | 1.0 | 40 |
| Polls | second | 10 | 21 | 173 | |
| Save | task | 0.67 | 0.56 | 0.65 | 29 |
| Fork | fork | 26 | 42 | 191 | |
| Release one task | release | 4.1 | 5.1 | 5.9 | |
| Rewind | sandbox | 5.0 | 7.3 | 20 | |
| Next group | group of 8 | 17 | 18 | 29 | |
| Restore | task | 0.09 | 0.03 | 0.13 | 8 |
| Start again after it | task | 1.1 | 1.0 | 0.8 | 34 |
| Result, for half of them at once | task | 1.9 | 2.9 | 2.9 | 78 |
| Release the other half | task | 0.9 | 0.9 | 1.0 | 46 |

That is one run each. At 40,000, the polls' 173 ms a second account for most of a fork's figure, and for half of a rewind's and a next group's. A restore's rise was not traced. A release of running tasks mostly waits for the cluster, which keeps their transcripts.

With 64 real sandboxes, in two runs each on a borrowed 32-core VM, alternately, with three saves a run:

| | `save`, s | The job's CPU in it, s | Longest wait of a call, s | Stopping all, s |
| --- | --- | --- | --- | --- |
| Before | 11.1 to 16.9 | 13.8 to 18.0 | 8.3 to 14.0 | 7.4, 10.4 |
| After | 5.0 to 6.0 | 1.5 to 2.0 | 0.65 to 0.72 | 0.6, 0.7 |

In a third pair, while the VM's host took its cores away, the waits were 6.8 to 8.8 s before and 1.0 to 1.7 s after.
With 200 sandboxes and tools of 8 s, on four cores, a start took 9.7 s, a restore 0.2 s and 9.1 s more, and a save 25 to 27 s. It added at most 0.67 s to a call.

## What stands in the way

- **A sandbox takes up one of `snapshots_at_once` while it waits for its safe point.** So a save of disks lasts about the number of sandboxes, times the mean wait for a call, over 64. For 4,000 that wait 5 s, that is five minutes (calculated).
  Letting more wait than may be snapshotted would need each wait's request to be shared, or 4,000 would each ask once a second. It would also need a rule for a burst of calls that finds no room. Neither was built.
- **A safe point adds up to a second to a call that was open already,** since its client must be [heard from](safe-points.md#an-open-call-was-no-proof) and the kernel probes once a second. That fits the 0.65 s above, for replies of 0.5 s.
- **The polls** list the whole fleet, and may take a fifth of the time. A driver has no other way to tell of an exit.
- **Forks that are asked for one after another** each wait their own second for a notice.
- A start, a result and a release still cost one to three requests for each task, all to one worker. Fewer would need new requests in the API.
