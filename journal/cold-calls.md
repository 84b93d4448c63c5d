# What cold caches cost a call

The commits that were measured here were not kept. The same changes were made again for 0.4.0.

**Decision:** the heap that imports make goes into huge pages, checksums and sieves use wider instructions, and an idle process wakes less often. The layers stay.
**The aim was half of `1b8c8a4`'s CPU, and it is missed: a chat call takes 80 to 82% of it, and 71 to 73% when saturated. Token-in mode takes 1.36 to 1.40 times chat, against an aim of 1.3.**

## The caches are cold

[We had guessed so](least-of-a-call.md#where-the-time-is). These machines have no counters, so we timed a chain of 1,000 dependent loads, in ns each.

| The lines lie | Warm | After 0.5 ms asleep | After 6 ms | After 6 ms, prefetched first |
| --- | --- | --- | --- | --- |
| Side by side | 6 | 25 | 54 | 11 |
| 16 KB apart | 9 | 95 | 146 | 33 |
| The same, in huge pages | 6 | 29 | 68 | 12 |

A piece of Python took 161 µs in a loop, 359 after sleeping for 4 ms, and 315 after spinning for as long. So keeping the core does not keep its caches, probably since another thread shares them.

## Each change by itself

`benchmarks/beside.py rate --rate 50 --tls`, two clusters on four cores, with the [beat](shared-beat.md) kept off. Each figure is one run, and the order alternates. Two copies of one commit differed by up to 1%.

| Change | Ms a call without, with | Saves | |
| --- | --- | --- | --- |
| Huge pages for the heap at the start, 10 to 22 MB a process | 7.29, 7.03; 6.70, 6.50 | 3% | **Kept** |
| The sieve by AVX-512, ids and short strings with fewer branches, and CRC-32 by zlib-ng | 7.09, 6.96; 7.30, 7.07 | 2.5% | **Kept** |
| A head by one pattern, histograms in batches, and [lag sampled less often](patches/lag-sampled-less-often.patch) | 7.26, 7.16; 6.64, 6.64; 6.79, 6.70; 6.64, 6.55 | 1% | **The first two are kept.** The third slows the answer to a burst |
| [Our own TLS layer between processes](patches/own-tls-between-peers.patch) | 7.52, 7.47; 7.29, 7.27 | None | |
| An answer read into place, around the parser | 7.06, 7.01; 7.03, 7.06 | None | It saves two copies of 370 KB. [Kept later](one-worker-at-scale.md) |
| [Prefetching the 1,500 hottest lines of machine code](patches/prefetch-and-remap.patch) at each wake-up | 6.53, 6.61; 6.65, 6.57 | None | |
| Token-in: showing the renderer 384 bytes of the parent's ids, not 2,048 | 11.17, 10.84; 11.69, 11.55 | None | The keepers fell as much, so it is noise |

The parts of the second and third rows are each below the noise. In a loop, a sieve over 250 KB went from 21 to 6.4 µs, and a reply's logprobs from 42 to 34. Packing ids stayed at 18, with fewer instructions.
Checksums were 2% of the keepers' time. Writing a list of ids natively gained nothing.

These are bounds, since none could be shipped as it was:

| | Without, with | Saves |
| --- | --- | --- |
| The libraries' code in huge pages too, which makes it writable | 7.00, 6.71; 6.83, 6.50 | 4.5%, with the heap's 3 |
| No meters or lag samples, and heads, keys and bookmarks in plain dictionaries | 6.78, 6.55; 7.73, 7.54 | 3% |
| Followers that never fold | 7.31, 7.22 | 1 to 2%. A second run failed at a change of leader |

So folding in warm batches, and moving HTTP and metrics into the native module, could together save under 5%. Neither was built.

## The roofline

By `perf`, before these changes, a call of 250 KB at 80 calls/s a worker took 6.7 ms:

| | Ms |
| --- | --- |
| The kernel: sockets, wake-ups and synced writes | 1.0 |
| Copying, hashing, scanning, compressing and TLS | 1.6 |
| The event loop and MessagePack | 0.5 |
| The interpreter | 3.5 |

Half of `1b8c8a4` is about 3.9. With the same bytes and rounds, that leaves the interpreter 0.8 ms, and the shard's rules alone, deciding once and folding twice, take 0.5.
By a sampler of Python's stack, hardly any other function spends 1% of a call in its own bytecodes. So the floor for a system in Python is well above half. We did not try compiling it.

## Idle

At 4,000 rollouts on 16 hosts a host has 34 calls a second, so its idling adds over 2 ms to each. From `benchmarks/idle.py`, in ms of CPU a second for a host of four workers and two keepers, in two runs:

| | Workers | Keepers | Context switches |
| --- | --- | --- | --- |
| `1b8c8a4` | 24.6, 25.8 | 47.7, 49.9 | 328, 332 |
| Before | 25.3, 25.8 | 48.4, 50.7 | 332, 331 |
| A knock gets no task or TLS | 24.1, 25.5 | 45.0, 46.8 | 337, 339 |
| Also, chores fall on ticks, and a leader looks for a move only after a change | 21.8, 22.4 | 35.2, 37.8 | 239, 247 |

That is 22% less, with every period as it was. These hosts share a clock, so separate machines will share fewer wake-ups. An idle etcd member took another 39 ms.

## Against `1b8c8a4`

At the same moment on four cores of a busy machine, at `27fbca9a`, in ms a call. Before these changes, one run at a rate gave 85%.

| | `1b8c8a4` | Now |
| --- | --- | --- |
| Chat, 50 calls/s a worker, with TLS | 7.59, 7.58, 8.11 | 6.19, 6.08, 6.50 |
| Chat, saturated | 3.91, 3.84, 3.24 | 2.86, 2.74, 2.35 |
| Chat, 40 calls/s | | 7.35, 7.53, 7.30 |
| Token-in, at the same moment as that | | 10.01, 10.40, 10.19 |
| The ruler, in millions of instructions | 17.3 | 11.2, from 12.0 |

## Wrong guesses

- That the loop's TLS wasted a third of a read on an exception. Without one, a read still took 20 µs.
- That huge pages had to cover most of the heap, [as twice before](patches/huge-pages.patch). The first 20 MB gave as much, and need no upkeep.
- That remembering good keys, in place of signatures, was free. A client with the cluster's token then paid for two signatures a call.
