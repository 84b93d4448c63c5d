# A job's snapshots and its file

## The problem

At 4,000 rollouts with snapshots of 100 KB, `save` took 13 to 16 s and `restore` 10 s, and the job's memory passed 4 GB in three saves.

Each save encoded all 400 MB, parsed them to get a private copy, encoded them again for the file, and parsed that file to learn a few names. A restore parsed the file three times, and every other folder's once.
Each pass over the file was a single call that kept the GIL, so its thread stopped the agents for 3 to 5 s. Two saves' parsed snapshots stayed in memory.

## Before and after

`benchmarks/job.py --kb 100 --saves 3`, three runs of each in turn, on four cores of a busy VM. The later commit also has [the work on the pause](a-jobs-stall.md), which sets the wait.

| | `443d34af` | `04b8122c` |
| --- | --- | --- |
| `save`, s | 12.9 to 16.0 | 3.4 to 4.5 |
| `restore`, s | 9.6 to 11.4 | 1.1 to 1.4 |
| Peak memory after each save, GB | 2.2, 3.4, 4.1 | 1.0, 1.2, 1.2 |
| The same in the first save after a resume | 3.0 to 3.3 | 1.5 to 1.6 |
| The longest block of the agents' loop, s | 3.7 to 5.0 | 0.04 to 0.13 |
| The longest wait of a call, s | 7.9 to 10.6 | 0.18 to 0.41 |

A quiet 32-core VM had slower cores: a call with no save waited 26 ms there, and 12 on the other. In three runs of `0f33995c`, `save` took 5.7 to 6.3 s, all of it CPU, and `restore` 1.8 to 1.9 s.
The peak was 1.15 GB, or 1.44 after a resume, and the longest wait 0.37 to 1.01 s, or 1.41 after a resume. So the target of 3 s for a save is missed on both machines.
On that VM all three runs of `443d34af` failed the benchmark's check of rows, with 227 to 543 complaints, and gave no figures. Those that were shown were of used replies that the listing lacked. That is not traced, and no run of the later commit showed it.

Where one save of 3.0 s went, on the busy VM. The job's process computed for 2.9 s of it, of which its agents' 420 calls account for about 1.3 s, at 3 ms each.

| Step | ms | The limit, and why |
| --- | --- | --- |
| Letting go of the last folder | 50 | 10, one request |
| The pause and the commit, with agents running in between | 1,040 | 250: the copies take 210 alone |
| [A notice's gap](preemption.md), in which snapshots are encoded | 1,110 | 1,000 |
| The tasks' points, and asking for the archive | 30 | 10 |
| The rest of the encoding, and the write | 390 | 0, if it were inside the gap |
| `fsync` | 165 | 0, likewise |
| Freeing the save before | 90 | 0, after `save` has returned |
| Tidying | 125 | 60, five requests |
| **All** | **3,020** | **1,330** |

A restore of 1.2 s is 0.9 of reading, half of which checks each snapshot's syntax, and 0.3 of requests.

## How a snapshot is held

Seconds for 4,000 of 100 KB, one run, with the cycle collector on:

| | Chat | With tool calls | Token ids and logprobs | 3,500 small dicts |
| --- | --- | --- | --- | --- |
| `json`, written and parsed, as before | 2.9 | 5.3 | 15 | 51 |
| `json`, only written | 1.6 | 3.3 | 10 | 20 |
| msgspec's JSON | 0.69 | 0.76 | 1.1 | 1.6 |
| MessagePack | 0.25 | 0.48 | 0.45 | 1.3 |
| A copy of the lists and dicts | 0.13 | 1.1 | 0.83 | 19, and 3.7 GB |

No one form wins. **A snapshot with 100 bytes or more for each value is copied, and any other is encoded at once.** A copy shares its strings with the agent, so it takes 80 MB where JSON takes 400.
MessagePack measures it, and also proves that it can be encoded later, so a snapshot that is not JSON still fails as it is taken, and alone.
As the stored form MessagePack lost, since the file is JSON and would need a second pass.

| Change, each on the one before | Gain |
| --- | --- |
| Encode once, and the file's lines | `save` 10 to 14 s became 5.5 to 5.9, `restore` 8.5 became 1.5, and the peak 3.5 GB became 1.65. The first figures are from a job much like the benchmark's |
| Copy text, and encode it as the file is written | 0.95 GB. But the writer and the agents fought for the GIL, and the write took 1.2 to 2.9 s |
| Encode on the loop during the gap, 5 ms at a time | The write takes 0.55 to 1.3 s, for 0.3 GB more while it lasts |

With the pause's work in place, and tool calls in the histories, encoding every snapshot at once gave waits of 1.6 s, saves of 5.4 s and 1.7 GB. Copying gave 0.24 to 0.41 s, 3.9 s and 1.5 GB.

msgspec writes NaN as null and refuses lone surrogates. MessagePack finds both in 0.1 s for all 400 MB, where a search for `null` took 0.3 s and would match most chats. Such a snapshot goes through `json`, as one with an integer of over 64 bits does.

## The file

It is still one JSON object, replaced atomically, so a folder can be copied or renamed and any JSON tool reads it. Only its line ends are new: the first line has the names that tidying needs, and each snapshot has a line of its own.

| Other way | Why not |
| --- | --- |
| A second file for snapshots, or for names | Two files cannot be replaced at once, and users copy one |
| A binary file | It gains at most the 0.4 s of encoding, and users' tools could not read it |
| `msgspec.Raw` in one document | One call that keeps the GIL for all 400 MB, and it cannot read NaN |
| Offsets in the first line | An edit would make them wrong. A file that a tool has rewritten is now just parsed whole |
| Leave snapshots on disk, and keep only their places | A save that falls back needs the last one's, and users delete folders |

A file of an earlier format is parsed whole, once for each job. One from `2024f252` at this size was restored in 4.6 s.

## The directory

`benchmarks/folders.py`, one run of each on the busy VM.

| 4,000 tasks of 10 KB, an archive, and 300 earlier folders of 40 tasks | `443d34af` | `12cd3d4c` |
| --- | --- | --- |
| `save`, s | 2.9 to 3.5 | 1.7 to 1.8 |
| `restore`, s | 2.6 | 0.74 |
| `restore` on a new cluster, s | 10.6 | 6.2 |

A new cluster must open and abort one checkpoint for each earlier folder, so that [users keep its snapshots](../docs/adapters.md#what-is-saved). Each of those also listed all checkpoints and all rollouts, and no longer does. The 15 ms that are left are the cluster's.

One folder for all steps was read whole at each save. The job now remembers the file that it wrote, by its inode and times. At 100 KB such a save takes 3.5 to 4.4 s, since the file has two steps.
Only strings that begin as a job's id are taken for sandboxes' snapshots. Until now an agent that returned its state as one long string had it kept in memory for every folder.
At 40,000 tasks of 1 KB, the steps after the gap took about 1.5 s, in blocks of up to 0.5 s, before one of the two comparisons with the last save was dropped.
The adapters for TRL and verl only call `save` and `restore`, and slime's calls neither.

## What did not work

- **Longer turns and a larger buffer.** With 15 ms and 8 MB, nearly all was encoded in the gap, but the write was no quicker, and the longest wait went from 0.3 s to 0.6.
- **A restored snapshot that shares its text** with the agent that decodes it ([patch](patches/restored-snapshots-share-text.patch)). The peak after a resume stayed at 1.6 GB, probably because the bytes go back to the reading thread's arena.

## What stands in the way

The job's process is short of CPU for the whole of a save, and the gap takes a second at any speed.
Writing a draft during the gap, and keeping it if no task is then left out, would save about 0.4 s and the 0.3 GB. It was not built: it writes to a folder before the job knows that the save counts, and it shortens no call's wait.
