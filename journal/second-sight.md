# Bytes that a worker has seen before, and Python's dearer habits

**The aim** was a quarter less of a worker's CPU, which with the keepers' share would give 5 times Agent Lightning's calls a core.
**It is missed: a saturated worker takes 10 to 14% less, and one at a real rate 8 to 11%.**

## The roofline

A saturated worker with calls of 128 KB and tools, by [the sampler](patches/stack-sampler.patch), on a busy machine with AVX2. The last column is an estimate, from the rates of loops.

| µs a call | Before | With no interpreter, and each byte touched once |
| --- | --- | --- |
| The kernel: 128 KB in and out, an answer of 215 KB, the reply and three commands | 233 | 230 |
| Copying and searching | 219, and part of the next | 40 |
| Our native passes | 130 | 30 |
| BLAKE3 and SHA-256 | 171 | 20 |
| zstd, JSON and MessagePack | 175 | 120 |
| The event loop | 60 | 50 |
| The interpreter | 1,820 | |
| In all | 2,846 | About 500 |

So the bytes were 0.4 ms above their floor, and the rest is 26,700 bytecodes. With requests of 8 KB those still took 1,467.
Only a third of the interpreter's time is its loop. The rest allocates, frees and looks up, which a compiler of untyped Python would leave. So we did not try one.

## Each change by itself

Ms of a worker's CPU a call, with seven clusters at once on an idle VM, in three runs. Read down a column. Two rows can differ by 2% with no cause.

```sh
python benchmarks/beside.py saturated CHECKOUT... --callers 256 --kind tools --warm 5 --seconds 10
python benchmarks/beside.py rate CHECKOUT... --tls --kind tools --rate 60 --warm 6 --seconds 10
```

| | Saturated, 128 KB | 60 calls/s, 250 KB | Saves |
| --- | --- | --- | --- |
| Before | 3.42, 2.99, 2.51 | 5.04, 4.92, 4.24 | |
| The passes over bytes | 3.21, 2.70, 2.51 | 4.76, 4.62, 3.96 | 0 to 10%, and 6% |
| Also Python's habits | 2.88, 2.57, 2.22 | 4.55, 4.40, 3.82 | 5 to 12%, and 4% |
| That, with all of a prompt's ids hashed again | 3.00, 2.64, 2.29 | 4.61, 4.52, 3.96 | So tags for ids save 3%, and 1 to 4% |
| That, with zstd's own table | 2.98, 2.56, 2.26 | 4.58, 4.43, 3.85 | So a small one saves about 1%, which is within the noise |
| That, with [the ids cut out as an answer comes](patches/ids-cut-out-early.patch.gz) | 2.93, 2.50, 2.25 | 4.57, 4.43, 3.87 | **Nothing.** Not kept |
| As it landed | 2.93, 2.61, 2.25 | 4.58, 4.36, 3.88 | |

Every row but the first had the new check of logprobs, since they shared a native module. In a loop it takes 27 µs for 300 tokens, where it took 78.
The last step only stopped a module from building its inner functions' types in each call, and gained nothing that shows.

By [the ruler](ruler.md), a chat call went from 1.231 yardsticks to 1.054, one with tools from 1.306 to 1.141, and a token-in call from 1.823 to 1.743. Those are the old budget and the new, and count the keepers too.

### Tags

A worker hashed two things again in each call: the history, to trust its bookmark, and the prompt's ids, to compare them with the parent's. It needs to know only that it has seen those bytes, and nobody else checks that.

| For 128 KB | |
| --- | --- |
| BLAKE3 | 33 to 40 µs with AVX2 |
| GHASH, from `cryptography` | 21 µs, and 21 ms to import. [It had gained 1%](sieve.md) |
| A checksum | An agent could make two histories collide, and so get a wrong link |
| **NH under a secret key, four times over** | Chosen. 6 µs, in 40 lines of C. Two blocks of one length collide with a chance of 2^-128 |

No tag leaves the process, and the stored digests are the same. A tag covers 8 KB, so a bookmark grows by 32 bytes for each, and NH needs no second stage.
Marks now come off a history in one native copy. Their places had been a sixth of a worker's objects.

### Habits

A profile by line found what one by function had hidden.

| | µs a call, before |
| --- | --- |
| `list[bytes]()`, which raises and catches an error as it tries to note its type. There were two in each turn of a history | 40 |
| Five context managers made from generators | 27 |
| A library's cache for bookmarks | 26 |
| `setsockopt` on the loop's stand-in for a socket, which makes a real one each time | 20 |
| Checking a key twice | 15 |
| Named tuples, copies of a history's call ids that nothing read, and a sketch's checksums in a loop | 10 to 20 each |

## Beside Agent Lightning

`benchmarks/cost.py --loads 128kb --callers 4 256` on Python 3.13, in turn with `55e4f30f`, before any change to the keepers. Ms a call in three rounds, of which the first lost time to the VM's neighbours:

| | In all | Workers | Keepers |
| --- | --- | --- | --- |
| Now, with 24 shards | 4.89, 2.94, 3.11 | 2.83, 1.93, 2.08 | 2.03, 0.99, 1.01 |
| `55e4f30f`, with 6 | 2.69, 2.69, 2.46 | 1.99, 2.04, 1.91 | 0.69, 0.64, 0.55 |
| Agent Lightning | 16.89, 10.36, 12.05 | | |

**That is 3.5 to 3.9 times, as it was.** [Earlier runs](one-worker-at-scale.md#beside-agent-lightning) had workers at 1.89 to 2.37, so this benchmark does not show the gain. It cannot resolve a tenth.
Side by side on Python 3.13 and four busy cores, a saturated worker went from 3.52, 2.54 and 2.49 ms to 3.23, 2.32 and 2.05.

At `36a3bf8c`, with the keepers' rounds in step, on another idle VM:

| | 128 KB | 4 KB |
| --- | --- | --- |
| Rollbook, with 256 callers | 3.15, 2.87, 2.40 | 2.82, 2.08, 2.51 |
| Of that, workers | 2.15, 1.98, 1.66 | 1.81, 1.35, 1.65 |
| Agent Lightning, with 4 | 13.23, 11.01, 11.24 | 2.94, 3.49, 3.14 |
| Its cost over rollbook's | **4.2, 3.8, 4.7** | **1.0, 1.7, 1.3** |

At 4 KB rollbook took 1.57 ms at `13a646c`. That had not been run since, and we did not trace the rise.

| `beside.py --warm 8 --seconds 12`, both modes at once | `36a3bf8c` | `55e4f30f`, in turn |
| --- | --- | --- |
| `rate --tls` | 6.61, 7.44, 6.64 | 8.34, 7.26, 7.44 |
| `saturated`, with 24 shards and with 6 | 3.41, 3.75, 3.44 | 3.88, 3.25, 3.38 |

## Wrong guesses

- That a crowd's steps would find their code in the cache if the passes over bytes were done apart from them. Requests of 8 KB had suggested up to 12%.
- That nothing was left in the interpreter, since [no function has over 2%](one-worker-at-scale.md#what-stands-in-the-way).

## What is left

A request is still copied for its pins, which is 1% and doubles an open call's memory. One copy would need every step towards the engine to take a body in parts.
Fourteen nested coroutines lead to the engine, and take 6% in their own lines. Three commands to a shard take 8%.
