# A worker's cost of a call

**The aim was 1.0 ms of a worker's CPU for a 128 KB call. It takes 2.2 ms, down from 3.9, and a second round took off 7% more.**
In the same runs a bare aiohttp pass-through, which parses nothing and records nothing, takes 0.8 to 0.9 ms.
The aim had been set where one took 0.3 ms.

## Before and after

On an otherwise idle 32-core AMD EPYC VM, with the two commits in turn. Medians of three runs, with ranges. The later
commit also has a new storage engine and cheaper replication, which account for the keepers and for part of the latency.

| | `0600b83` | `0c38551` |
| --- | --- | --- |
| `benchmarks/cost.py`, 128 KB: worker | 3.94 ms (3.67 to 4.46) | 2.23 ms (2.18 to 2.30) |
| The pass-through | 0.87 (0.86 to 0.93) | 0.81 (0.80 to 0.84) |
| 4 KB: worker | 1.65 (1.63 to 1.87) | 1.42 (1.38 to 1.50) |
| The pass-through | 0.36 (0.36 to 0.39) | 0.36 (0.35 to 0.41) |
| `rollbook drill bench --seconds 5`: workers | 4.84 (4.18 to 5.01) | 2.72 (2.67 to 3.03) |
| Every process | 7.84 (6.40 to 7.93) | 4.19 (4.15 to 4.70) |
| Added latency at 110 calls/s, p50, with the stub's own time in it | 17.2 (16.1 to 18.2) | 13.5 (13.2 to 15.7) |

One saturated worker, from `python benchmarks/worker.py --seconds 3 --stubs 6`, measured the same way:

| ms a call | `0600b83` | `53745a0` |
| --- | --- | --- |
| Chat | 3.80 (3.32 to 4.26) | 1.93 (1.91 to 1.98) |
| Chat, with no bookmark that fits | 3.40 (3.14 to 3.50) | 2.61 (2.54 to 2.80) |
| Chat, streamed | 3.70 (3.24 to 4.23) | 1.95 (1.87 to 2.05) |
| Responses, plain and streamed | 3.42, 3.79 | 2.70, 2.78 |
| Messages, plain and streamed | 3.48, 3.64 | 2.59, 2.56 |
| 4 KB | 1.46 (1.33 to 2.29) | 1.14 (1.10 to 1.15) |
| Longest that a first call of 4 MB holds up the loop, median and worst of 15 | 162, 373 | 34, 52 |
| Peak memory, which that call sets | 162 MB | 131 MB |

With 250 calls of 250 KB open at once, four times a worker's share of today's run, one worker peaked at 238 MB.

## Where it went

The first profile (py-spy and perf) had 19% in decoding JSON, 13% in the canonical form, 12% in packing the row, half of
that SHA-256, and 7% in encoding the request again. Only 9% was in the kernel. So the work to avoid was passes over
bytes that the worker had seen already, or did not need.

The development machine's speed moved by 1.7x within a minute. So each step ran at the same time as the one before,
pinned to the same CPU (`--cpu`). Compare along a row only.

| Step | Before | After |
| --- | --- | --- |
| `5b2f70e`: bookmarks, the client's own JSON passed on, logprobs left unparsed, BLAKE3 for tokens | 3.06 | 1.94 |
| `9c8b2b0`: one write to a peer for each turn of the loop, fewer socket probes, malloc and collector thresholds | 1.94 | 1.68 |
| `6c0f799`: a lean client for model servers ([http-server.md](http-server.md)) | 1.66 | 1.43 |
| Up to `53745a0`: tools left unparsed, and the work on huge requests below | 1.38 | 1.36 |

Page faults fell from 25 or 30 a call to none, once glibc stopped handing buffers back.

## Bookmarks

The fingerprint is one running SHA-256, and ledgers hold its values, so digests of single messages cannot be cached and
combined. What can be kept is the hash's state after a rollout's last request.

| Option | Verdict |
| --- | --- |
| Hash the raw bytes in place of the canonical form | Wrong: clients respell their histories, and stored fingerprints would change |
| Keep the last request's text, and compare | 250 KB a rollout on every worker that it has visited |
| **Keep the state, with the text's length and BLAKE3 digest** | A few KB a rollout, 16 MiB at most. Checking costs 22 µs for 127 KB |
| The same with xxh3 | 2 µs, but an agent could craft a collision and so a wrong fingerprint |

In a tight loop, reading a request takes 156 µs with a bookmark and 575 µs without. A bookmark only yields the
fingerprint that a full reading would, which `tests/wire/test_transcript.py` checks on random histories. The shard still
decides the link.

The gain depends on routing. An agent that stays with one worker always has a bookmark after its first call. The drill
changes worker on every call, so with 6 workers it finds one that is several turns old, and with 64 it mostly finds none.

## The basis

Checking that a prompt extends its parent's hashes every prompt id: 315 KB of answer takes 187 µs with SHA-256 and 42 µs
with BLAKE3. That changes a stored digest, so a basis is now version 2. A child of a version 1 basis is hashed both ways.

## Huge requests

In ms, in a tight loop.

| | Before | After | How |
| --- | --- | --- | --- |
| Reading a 4 MB continuation | 31 | 8, or 21 with no bookmark | One pass for the limits in place of seven |
| The row of a 4 MB first call | 87, on the loop | 57 to 80, in a thread | Ids are parsed in pieces, and zstd releases the GIL |
| Reading a 16.5 MB answer with routed experts | 35 to 38 | 4 | The base64 is cut out unparsed, and decoded by `pybase64` |

Reading a request stays on the loop. It is a few long calls that hold the GIL, so a thread would not free the loop.

## A second round, on the fixed cost

A 4 KB call costs over half as much as a 128 KB one, so we counted what every call does, whatever its size.
**That gained 3% at 4 KB and 7% at 128 KB. The fixed cost has no large part to remove.**

In ms a call, from three rounds of `benchmarks/worker.py --cpu 27 --stubs 1 --seconds 8`. The columns ran at once on one
CPU of an overloaded machine, so compare the same round only.

| | `787a4e2` | `6666b1b` | `6666b1b` on the peers' optimised Python 3.13 |
| --- | --- | --- | --- |
| 4 KB | 0.81, 0.96, 0.83 | 0.82, 0.92, 0.80 | 0.75, 0.84, 0.76 |
| Chat | 1.48, 1.37, 1.92 | 1.37, 1.29, 1.77 | 1.28, 1.23, 1.74 |
| Chat, with no bookmark that fits | 2.06, 1.95, 2.74 | 2.04, 1.94, 2.64 | 1.97, 1.86, 2.61 |

Each step, measured the same way. The method cannot tell 2% from nothing.

| Step | Before | After | Kept |
| --- | --- | --- | --- |
| Fewer readings of the client's socket: 5.9 a call in place of 10.7 (4 KB) | 0.87 | 0.84 | Yes |
| Bookmarked messages are not scanned (chat) | 1.43 | 1.33 | Yes |
| Rankings of model servers cached, no type worked out for each answer (4 KB) | 0.84 | 0.82 | Yes: the code is no harder |
| One timer for all of a process's requests to shards (4 KB) | 0.69, 0.74 | 0.67, 0.73 | No: 30 lines |
| No callback to forget each request to a peer (4 KB) | 0.70, 0.74 | 0.69, 0.74 | No |
| A class in place of the generator around parsing (4 KB) | 0.78 | 0.78 | No |

Delivery is judged as before. The check just before the write now shares the reading that finds where the reply starts.
A reply that went to the kernel whole needs no count of the send queue, since the kernel drops none of it while connected.

To skip the bookmarked messages, a worker guesses where they start, checks their digest, and decodes the body with a secret
stand-in in their place. If the stand-in opens the body's own `messages`, the guess was right.

The shared timer dealt the simulator's seeds afresh, and one of them then found a compaction that never ended.

## Added latency

One caller with 25 ms between calls, 3 hosts on one machine with a load of about 20, and a time stamp at each step in the
worker and the leader. Medians in ms. The model server's exchange is left out.

| | 4 KB | 128 KB |
| --- | --- | --- |
| From the client's send to our handler | 0.47 | 0.54 |
| Reading the request | 0.46 | 0.62 |
| The arrival: to the leader, a follower and back | 0.85 | 0.99 |
| Reading the answer, and packing the row | 0.43 | 0.73 |
| The row: to the leader and back | 0.33 | 0.45 |
| The row: on two disks | 0.96 | 1.28 |
| From the write to the client | 0.31 | 0.35 |
| **In all, p50 and p99** | **3.9, 5.5** | **5.1, 14.6** |

A second run gave 4.8 and 9.7, and 5.1 and 12.3. No step waits for a timer or a pacing gap, and polling for the
acknowledgement comes after the reply has left. What is there is two rounds, one sync, and code that runs cold.

The drill at 120 calls/s of 128 KB gave 10.1 and 24.5. Of its median, 5.5 is inside the worker and its two rounds, and 1.8 is
what the stub reports as its own lateness. The rest is before our handler, after our write, or in the exchange with the stub.

## Wrong guesses

- Huge pages for the heap (`glibc.malloc.hugetlb=1`): 2.28 ms against 2.31.
- Fewer calls and copies for each turn of the canonical form: no gain that we could measure, so it was not kept.
- We took `asyncio.get_running_loop`, which calls `getpid` 25 times a call and topped `strace -c`, for a cost. It is 5 µs in all.
- Leaving logprobs unparsed at first made answers with routed experts slower (52 ms against 35), by searching and copying
  their 16 MB again. Cutting the experts out first fixed both.
- We expected many polls for each acknowledgement. On loopback there are one or two, and none delays a client.
- We expected system calls to be much of the fixed cost. The kernel has about a seventh of it, loopback's receiving side included.

## The floor

By `perf`, in `benchmarks/cost.py`:

| Share of a worker's CPU | 4 KB | 128 KB |
| --- | --- | --- |
| The interpreter | 61% | 52% |
| The kernel | 16% | 14% |
| libc: copying, searching and allocating | 5% | 10% |
| msgspec | 5% | 7% |
| BLAKE3 and SHA-256 | 3% | 7% |
| zstd | 3% | 4% |
| uvloop and asyncio | 5% | 3% |

The interpreter's share is about 1,150 function calls, spread over aiohttp's server, three requests to the shard, judging
delivery, the canonical form and the row. No function of ours has more than 2% of it. Each runs two to three times slower in a
worker than in a tight loop (zstd: 107 µs against 37), which we put down to cold caches. In line with that, a 4 KB call costs
1.12 ms with 8 callers, 0.86 with 48 and 0.74 with 240, where more calls take each step together.

What is left, and why we left it:

| Idea | Would save | Why not |
| --- | --- | --- |
| A lean server | 4 to 8%, measured | [http-server.md](http-server.md) |
| An optimised or newer Python | 2 to 9%, measured | That is the operator's choice |
| With no bookmark, decoding the messages without first scanning for their end | 5% of such a call, by the profile | It needs offsets that msgspec does not give |
| zstd level -1 | 15 µs of 37 in a tight loop | Rows 12% larger, on three disks |
| Bookmarks before translation, for Responses and Messages | Up to 0.7 ms of theirs | A worker would have to keep each rollout's translated text |
| Compiling the path of a call | Not measured. Only this could take much from the interpreter's half | Installs must work without a compiler |

## With the native scanner and the lean server

At `e78eb13`, in three alternating rounds on a quiet machine, a 128 KB call took 2.24, 2.20 and 1.95 ms, and Agent Lightning's best 14.93, 14.00 and 11.15. That is 6.7, 6.4 and 5.7 times,
against 4.9 before and an aim of 8. The benchmark prints 7.0, since it picks the peer's number of callers by the median and not in each round. We publish the lower figure. Workers take
1.5 to 1.65 ms of it. At 4 KB the ratio is still 2.1, so what was gained is in the bytes, and the cost of each call's steps is what remains.
