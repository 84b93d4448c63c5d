# A worker's cost of a call

**The aim was 1.0 ms of a worker's CPU for a 128 KB call. It takes 2.2 ms, down from 3.9.** In the same runs a bare aiohttp
pass-through, which parses nothing and records nothing, takes 0.8 to 0.9 ms. The aim had been set where one took 0.3 ms.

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

## The floor

A 4 KB call costs 1.1 to 1.4 ms with next to no bytes to handle. A call is about 1,150 function calls, and in that
profile no function of ours has more than 2% apart from those that make system calls. It is spread over aiohttp's server,
three requests to the shard, the four sends and seven probes that judge delivery, and the row. Each runs two to three
times slower in a worker than in a tight loop (zstd: 107 µs against 37), which we put down to cold caches. An idle worker is
slower still: 4 ms a call at 30 calls/s, on an overloaded machine.

What is left, and why we left it:

| Idea | Would save | Why not |
| --- | --- | --- |
| A lean server | 4 to 8%, measured | [http-server.md](http-server.md) |
| Not scanning the bookmarked bytes for the end of `messages` | 4 to 6%, by the profile | It needs offsets that msgspec does not give, and guesses about keys that repeat |
| zstd level -1 | 15 µs of 37 in a tight loop | Rows 12% larger, on three disks |
| Debian's optimised build of Python 3.11 | 5%, measured | That is the operator's choice |
| Bookmarks before translation, for Responses and Messages | Up to 0.7 ms of theirs | A worker would have to keep each rollout's translated text |
| Compiling the path of a call | Not measured | Installs must work without a compiler |

## Wrong guesses

- Huge pages for the heap (`glibc.malloc.hugetlb=1`): 2.28 ms against 2.31.
- Fewer calls and copies for each turn of the canonical form: no gain that we could measure, so it was not kept.
- We took `asyncio.get_running_loop`, which calls `getpid` 25 times a call and topped `strace -c`, for a cost. It is 5 µs in all.
- Leaving logprobs unparsed at first made answers with routed experts slower (52 ms against 35), by searching and copying
  their 16 MB again. Cutting the experts out first fixed both.
