# A long rollout's work, beside the loop

A rollout may have 50,000 calls. Finishing, reading, saving or deleting one stopped its keeper's event loop, and so every other call of its shard, for up to a second
on an idle machine. On a busy one it had been 3 to 6 s, with changes of leader. The aim was 250 ms.

**The figures are single runs on five cores of a virtual machine at a load of about 40.** The same step varies by a factor of two between runs.

## Where the time went

For one such rollout, whose record has 22.6 MB:

| Job | ms | Job | ms |
| --- | --- | --- | --- |
| Judging its proofs | 707 | Decoding its record | 166 |
| Its grave's echoes | 416 | Its outline's steps | 147 |
| Its calls as a save has them | 349, and 82 to encode | Its digest | 71 |
| Encoding its record | 61 | Freeing it | 74 |

## Options

| Option | Result |
| --- | --- |
| Make each job a generator that yields between slices | Not built. The judge alone has six loops, and every later rule would have to keep to it |
| Stop the rollout's own commands while a thread reads it | Not built. They share batches with other rollouts' commands, and fencing a worker changes it too |
| **Run the job in a thread, and use its result only if the rollout has not changed** | A decision already starts again when it lacks a record. It now does the same for a job (`core/shard/state/labour.py`) |
| Copy the rollout first | 74 ms on the loop. Kept only for reading a live rollout, which may never stand still |
| Compress the record | zlib halves it, in 274 ms of a thread. Not built: it changes the format, and a revival would inflate it on every copy's loop |

A thread does not help with one long call into C, which keeps Python's lock. So a record is encoded and decoded a call at a time.
A `finish` counts its replies after its facts, when a decision can no longer start again. So its entry is confirmed first, and the command is then decided a second time.

## Result

`benchmarks/long_rollout.py`: the longest wait of another rollout's calls to the same shard, in ms. The later figures are from up to three runs.

| Step | Before | After |
| --- | --- | --- |
| Finishing | 695 | 52 to 66 |
| Reading its samples | 655 | 62, 414 |
| Listing its calls | 260 | 127, 408 |
| Deleting | 517 | 195 |
| Freeing its rows | 965 | 157 |
| Leaving memory | 900 | 360, 495 |
| Saving it live | 1,138 | 395, 466 |
| Saving it ended | 551 | 358, 633 |

The first version of the benchmark made the other calls in the process that parsed the samples, so its figure for reading may include that.

**The aim is missed where 20 MB travel as one message.**

- The record is one log entry, which later entries wait behind. Appending it took 136 ms, before it was sent. Compaction writes it again, and that is what the higher figures for reading and listing met.
- A save's page is one answer: 124 ms to encode, and 100 to 190 ms for each of three steps in the worker that saves it. That worker also served the benchmark's other calls.

The cure for both is to store and send a long rollout in pieces, which changes the record's format. These still run on the loop, and were not timed: bringing a rollout back from the shelf, as when one that
has been idle for 120 s is finished; its part of a snapshot; and its first use after a restore.

## A save in pages

A save now reads a long rollout 2,000 calls at a time, counting only those that the checkpoint has, since they never change. The worker builds the index in a thread. No stored format changed.

In one run each, at a load of 70 to 85, others waited 145 ms against 447 while it was saved live, and 125 against 537 once it had ended.
Leaving memory is untouched, and took 697 and 826 ms. Only a record in pieces would cure that.
`sim/test_long_rollouts.py` has the wait behind its entry, and is expected to fail. The simulator does not see the time that the loop takes.

## Several reads at once

A worker repeats a question after 2 s. Each repeat began its jobs afresh, behind the tries that nobody waited for, so once the thread's queue was 2 s long hardly any read was answered.
A read now has a ticket, and its repeats join its work. A leader whose thread is busy says so, which renews the worker's patience. Work that nobody has asked for in 4 s is dropped.

Joining equal queries would need no ticket, but a later reader could get a live rollout as it was before it asked.

Samples of six rollouts of 30,000 calls on one shard, in single runs on a shared machine:

| Reads at once | Before | After |
| --- | --- | --- |
| 1 | 2.2 s | 2.1 s |
| 6 | Five failed after 60 s | All within 23 s |
| 24 | All failed after 60 s | All within 51 s |

## A wrong guess

That encoding the record in a thread would bring leaving memory under the aim. It took 100 ms off the loop, and the difference was lost in the noise.
