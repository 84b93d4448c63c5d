# Finding a restored history in the ledger

**The problem.** [Pieces](sending-what-is-new.md) were only in memory. After a restore into new workers, every agent missed and then sent its whole history through the uplink.
The targets, until every first call is admitted, are 1 s at 4,000 rollouts, 4 s at 40,000 and 6 s at 100,000.

**Decision:** a worker cuts the rollout's latest rows as clients cut a request. It does so after a restore, for the rollouts that `base_url` would give it, and for a request that lacks eight pieces or more.
A piece is filed only under the digest that the worker took, and the rebuilt request is read like any other. So no link rests on less proof, and a wrong row can cost only an upload.

## The options

| Option | Verdict |
| --- | --- |
| **Cut the rows that are there** | No new format, and it serves old archives and every dialect. Clients had to cut a long string apart from what surrounds it, since rows keep only the string as it was written |
| Store each request's new pieces in its row | Not built. It would find short messages too. But every call would pay for it, and each change of worker would store a history again |
| The client names its parent, and sends only what follows | Not built. The link would rest on its word, and a sandbox from a disk knows no parent |
| Also work out the hash chain ahead | Built later, and [it lost](#why-first-calls-still-missed). Reading a history afresh is a quarter of the wave's CPU. But proving that the request has that history takes a scan and a comparison of each turn, so about half would be saved, in the code that decides links |

Strings under 1 KiB are not found, so a history of short messages is still uploaded.

## Each change by itself

| Change | |
| --- | --- |
| Rows are read on a miss | The last first call went from over 14 s, with 192 unanswered, to 4.6 and 4.7 s, on six busy cores. It took a third of the workers' time |
| Only a row's text is decompressed | 962 to 603 µs, for 17 rows of 267 KB in all. The text's block had ended a few bytes short, which brought in the next |
| A native `split` for the cuts | 633 to 320 µs. Hashing the pieces takes 287 |
| Reading ahead | 8.4 to 3.7 s, by the medians in the table below |
| A client that knows nothing sends its last turn, and what lies between long strings | Misses in a restore fell from 1,937 of 1,875 calls to 33 of 1,100. A rollout's first call has none |
| A request is joined only at its turn | The join had 5% of the wave's samples, and the crowd held 156 MB of bodies. Not timed by itself |
| A read of rows needs no log entry and no round | Not timed by itself |
| 32 reads at a time, and 8 ahead, in place of 8 and 3 | A read lasts several turns of the loop, so 180 of 1,100 requests had waited out their patience. The last call went from 4.2 to 3.4 s, in one run each on three busy cores |

## On one machine

Three hosts on five cores of an idle VM, behind the limited uplink. Every host was killed, and had 12 s to start. Seconds in three runs, with the restore's request and without the time that sandboxes take:

```sh
python benchmarks/variants.py --all "--routing base-url --sending new --checkpoints 1 --hold 10 --play 1 --restore 12" \
  old="../old --restart 12" new=". --restart 12" nogap=". --restart 12 --sandboxes 0.3" same=.
```

| A worker's share of | | The median call | The last | The last, before the cap below and the last two changes |
| --- | --- | --- | --- | --- |
| 40,000 | `043ebffe` | 3.6, 3.6, 3.3 | 8.9, 8.7, 9.0 | 9.0, 9.1, 8.9 |
| | Agents call 2 s after the restore | 3.6, 2.2, 2.2 | **4.0, 3.7, 3.2** | 5.7, 4.8, 4.8 |
| | After 0.3 s, with no time to read ahead | 6.4, 3.9, 4.0 | 8.4, 8.4, 6.5 | 7.4, 6.6, 6.9 |
| | No host is killed | 1.8, 1.5, 1.5 | 2.7, 2.4, 2.3 | 2.3, 2.2, 2.0 |
| 4,000, with the link of 40,000 | After 2 s | 0.72, 0.62, 0.66 | **0.76, 0.63, 0.75** | 0.49, 0.51, 0.48 |
| 100,000 on 32 hosts | After 2 s | 4.7, 3.8, 3.7 | **5.2, 4.3, 4.1** | 7.3, 6.4, 6.4 |

**So on one machine the targets are met only if sandboxes take 2 s to start.** With no such time there is little gain, the median call is later than it was, and up to 8 connections broke. Why 4,000 became slower was not traced.

The rig flatters us in one way: a history is one large row and a few small ones. It is harsh in another: an agent that leaves in a hold is replaced by one with a made-up history, which no ledger has.

## On 32 hosts it lost

At 100,000 rollouts, the median first call took 4.6 s and the last 17.6, with 41,300 misses and 8,687 `ledger_busy`. Hosts took in 103 MB/s.
Most shards had moved to other homes, and the rig still sent agents to the first ones. So workers had read ahead for the wrong rollouts, and read each history again across the network, with a synced round for each.
That loaded the keepers, which moved 87 more leads during the wave.

**We had taken the link for the limit, and on those hosts it is the CPU.** At 40,000, whole requests took 4.0 s at nine hosts in ten, against 3.0 with pieces in memory. A row read in the wave costs a worker about 1.5 ms, which is more than an upload does.
So at most 128 requests now wait for rows, and the rest upload meanwhile. That number was not tuned.

## Why first calls still missed

On 16 hosts, 22,436 of 40,000 first calls missed, and the last took 6.0 s. The rig and real clients had different causes.

**The rig gave its sandboxes 2 s.** Reading ahead takes about 1.5 ms a rollout here, and longer on a slow host. One worker with 625 rollouts, on three cores of a quiet VM, in six runs:

| Sandboxes take | Misses | The last first call, s: median, and range |
| --- | --- | --- |
| 0.3 s | 369 to 564 | 2.9, 2.3 to 3.4 |
| 2 s, with half of each core stolen | 98 to 382 | 5.1, 3.4 to 6.6 |
| 6 s | 13 to 19 | 2.2, 1.9 to 2.8 |

Those 13 to 19 were probably still in their first call at the checkpoint, with a made-up history that no ledger has. Real sandboxes take far longer than 6 s to come back by the thousand, so give the rig `--sandboxes 8` as well.

**Real clients missed whatever the time, and the rig could not show it,** since all of its messages are long. [With turns of real sizes](experiments/restored_misses.py), in six kinds of 300 sessions:

| Change | Of 300 first calls, missed |
| --- | --- |
| None. A client sent nothing if what the ledger lacks was over an eighth of the request, and each miss had the rows read again | 198 to 276 |
| It sends that however much it is, but not the tools that follow the messages. A worker also spells replies as Python's `json` does | 7 to 51 |
| It also sends pieces under 1 KiB. What follows a string counts toward its length, so a row and a request disagreed on those just under | 0 to 5 |

A restored agent then sends 12 to 37% of its history. That is in vain if its worker has not restarted, which is the price. Rows that were read ahead are no longer read again on a miss.

| What lost | |
| --- | --- |
| [Working out the hash chain ahead](patches/hash-histories-ahead.patch), and proving that a request has the same turns by one digest | Reading a history fell from 1.0 ms to 0.6, and the last call by 14% at the median, from 16% less to 3% more. It takes 1.8 ms more of the idle time, is in the code that decides links, and gains nothing if a harness changes one reply as it sends it back |
| Not reading ahead while requests wait | 2.9 s against 2.9, and 5.1 against 5.4 on the slow worker. Within the noise, so it was taken out |
| Reading ahead as a worker starts | Not built. It suits the rig, which restores a checkpoint of seconds ago. After minutes, most of that checkpoint's rollouts have ended |
| Keeping each request's own bytes in its row, so that its bookmark can be made ahead | Not built. It could save a third of the wave, but every call would store its parent's reply again |
| One message for many rollouts' rows | Not built. Decompressing, cutting and hashing are about three quarters of what a worker spends on reading ahead |

## The roofline

For a worker's 625 rollouts at 40,000, or 781 at 100,000:

| | 4,000 | 40,000 | 100,000 |
| --- | --- | --- | --- |
| The uplink with whole histories, at 0.4 Mbit/s a rollout, s | 5 | 5 | 5 |
| With 15 KB each | 0.3 | 0.3 | 0.3 |
| The history's bytes: unescaping, SHA-256, two copies and the send, about 0.6 ms a call | 0.04 | 0.4 | 0.5 |
| A worker's CPU as it is on separate hosts, about 3.5 ms a call with the replies that come meanwhile | 0.2 | 2.2 | 2.7 |

What stands in the way is the last row. By a profile of the wave, a third is reading the history afresh, and the rest is what any call costs.
