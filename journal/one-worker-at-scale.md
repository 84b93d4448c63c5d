# One worker at its share of 100,000 rollouts

**The aim** was a third less of a worker's CPU a call. **It is missed: a call with tools takes 11 to 15% less, and a chat call 8 to 10%.**
What went was work that only long generations, a large heap or a real engine bring, and that the earlier rigs therefore could not see. The rest is [as flat as before](cold-calls.md).

## A rig that has the scale's costs

`benchmarks/one_worker.py` gives one worker 780 rollouts at their real pace, so 100 calls a second and about 540 open. It asks eight shards on four hosts, most over TLS.
It took 4.5 to 5.9 ms a call, where [separate machines](where-the-time-goes.md) took 4.4 to 6. The shares of its profile were close to theirs, too.

[A sampler](patches/stack-sampler.patch) notes both the Python stack and the machine address, for each 0.25 ms of the loop's CPU. This is a call with tools and pins before the changes, on a busy machine:

| Layer | µs | Of which |
| --- | --- | --- |
| Reading the request | 1,110 | Three copies 120, hashing the history 80, the canonical form 80 |
| Towards the engine | 740 | The kernel 90, the pins' copy 55, sieves 70, and 16 nested coroutines |
| Reading its answer | 470 | Copies 170, logprobs 130 |
| The row and the reply | 810 | zstd 200, hashing the ids 135, the history's digest 170 |
| Three commands to a shard | 520 | TLS 100, the kernel 60 |
| Writing the reply and watching it | 250 | A look at every open call each second 25 |
| Finding out whether a long reply can be saved | 130 | Parsing its history |
| The event loop, with the kernel's reads | 410 | |
| In all | 4,690 | The interpreter 2,535, the C library 596, the kernel 438 |

**We had guessed that a worker at scale pays for its many peers.** Its messages are a ninth of a call, and TLS 2%. With 256 model servers in place of one, a call cost 0.35 to 0.6 ms more. With 128, a profile put most of that in new connections and loads.

## Each change by itself

Eight workers at once on an idle VM, each with one change more, for 30 s. These are ms a call with `--kind tools`, in three runs. The machine's speed moved between runs, so read down a column.

| | | | | Saves |
| --- | --- | --- | --- | --- |
| Before, twice | 5.85, 5.80 | 5.15, 5.19 | 5.38, 5.26 | |
| Tools go with the history, not with the settings that six steps search or parse | 5.70 | 5.07 | 5.29 | 1.5% with 3 KB of tools |
| A trial of saving decodes no text | 5.95 | 5.15 | 5.31 | **None,** though profiles on another machine had trials fall from 127 µs to 49 |
| `TCP_INFO` is read natively and only when due; plain sums for histograms; plain dictionaries for what is known of servers | 5.58 | 4.97 | 5.09 | 3.5 to 6% |
| The kernel copies an engine's answer into place | 5.54 | 4.86 | 5.00 | 1.5%. [It had gained nothing](cold-calls.md) on a rig with more noise |
| A busy worker gives no memory back, and its heap goes into huge pages | 5.39 | 4.64 | 4.77 | 3 to 4.5%. Page faults fell from 10 a call to 0.1 |
| A trial's outcome is remembered; one sieve for escapes and control tokens; a sketch's steps | 5.21 | 4.50 | 4.58 | 3 to 4% |

| In the same runs | Before | After |
| --- | --- | --- |
| Chat, whole requests | 5.25, 4.62, 4.75 | 4.76, 4.15, 4.34 |
| Chat, in pieces | 5.12, 4.48, 4.62 | 4.67, 4.14, 4.18 |
| Added latency with tools, p50 | 19.1, 13.9, 14.7 | 15.8, 11.9, 12.5 |
| The same, p99 | 68, 54, 53 | 62, 52, 53 |
| The wave after a pause of 12 s, in ms | 225, 200, 176 | 204, 183, 191 |

Three changes are for what this rig's model and agents lack:

- **Tags.** Against a server that tokenises, any call with a tag in its history had two patterns run over all of it. Showing them only the likely places took 336 µs to 45 at 250 KB, in a loop.
- **Long histories.** Trials of saving had 14% of a worker's loop on 16 hosts at 128,000 tokens, besides their questions to the server. That was not run again.
- **HTTPS.** OpenSSL's buffer kept the size of a connection's largest read: 357 KB each, and now 68. Its CPU did not change.

The ruler sees little of this, since it has short generations, no kernel and no caches. It had been 4.3% over its budget. Chat is now 2% over, and the other two kinds are at it, so the budget stays.
Its yardstick counted 2.7% more in one run that had `PYTHONPATH` set, which we did not trace.

## What failed, or was not worth it

| | |
| --- | --- |
| Parsing requests and answers on a beat of 25 ms, so that 2.5 calls share warm caches | 3.5% less CPU, for 41 ms more at the median. A call's bytes probably push the last one's code out: with requests of 40 KB the interpreter took 1.9 ms in place of 2.5 |
| Huge pages for Python's small objects alone | 3%. Giving no memory back, alone, 1.6% |
| glibc's own setting for huge pages, with or without `PYTHONMALLOC=malloc` | The heap hardly got any, and calls cost 3 to 9% more |
| Finding media with msgspec, by skipping each message's content | 68 µs in place of 85. It skips strings a byte at a time |
| A sieve in front of the patterns for tags | 308 µs against 340, since code has a `<` in every few lines |
| Decrypting into a shared buffer | No less CPU than a list and a join |
| Work on other threads | Not built. Hosts at 100,000 were 54% busy, so it would move the queue, and only a first call's row takes over 1 ms |
| No short first read of an engine's answer | The same at saturation: 2.52, 2.56, 2.57 ms against 2.45, 2.58, 2.54 |
| A relay's probes with no task | Not kept. By the profile it saves 1.5%, and it needs a second way to keep a connection's times |

## The wave

In the 0.2 s after a commit, a waiting call cost 0.24 ms: 74 µs to send a queued call, 61 to write a held reply, and the rest for the ledger's answers and the agents' next requests.
Of the first, 25 are the write itself. Most of the rest chooses a server and reads the weights' version, which may change in the hold. So nothing was moved.

## The tail

Without a collection, no step stopped the loop for over 7.5 ms in three profiles of 20 s. The longest were first calls, whose whole history is compressed.
At half of a core, p99 was four times the median, and 52 to 62 ms. So the 0.3 to 1.4 s of separate machines are not a worker's own work. We take them to be time that its host loses, and the waits for shards on such hosts.

The first worker also watches the model servers for all. With 256 of them, its pings took 11% of a core. Hearing 128 workers' reports would take 8% more, by a loop. That is left as it is.

## Beside Agent Lightning

**The target of 5 times is missed: it costs 3.6 times as much as rollbook (3.3 to 3.9),** where it had been 5.0 at `13a646c`, with 2.28 ms against 11.38.
`benchmarks/cost.py` ran with 128 KB on Python 3.13, on two idle VMs. Ms of CPU a call, in four rounds:

| | 4 callers | 256 | Of that, workers | Keepers |
| --- | --- | --- | --- | --- |
| Rollbook | 4.41, 5.20, 5.24, 5.18 | 2.74, 3.48, 3.38, 2.91 | 1.89, 2.37, 2.21, 2.02 | 0.85, 1.09, 1.16, 0.88 |
| Agent Lightning | 10.56, 11.86, 11.11, 11.25 | 19.62, 24.44, 21.73, 22.85 | | |

Two more rounds gave no figure. The one whose message we kept had broken no promise: with 4 callers its one checkpoint held no reply, so the first promise was untested. The script now takes several.

Is that a loss since `55e4f30f`? `beside.py saturated --callers 256 --kind tools` ran the checkouts at once, three times. Each pair of rows is from the same runs.

| | In all | Workers | Keepers |
| --- | --- | --- | --- |
| `55e4f30f`, which has 6 shards | 3.33, 3.42, 3.67 | 2.49, 2.58, 2.77 | 0.83, 0.82, 0.89 |
| Now, with 24 | 3.57, 3.73, 3.75 | 2.45, 2.58, 2.54 | 1.12, 1.15, 1.21 |
| Now, with 6 | 3.32, 3.38, 3.11 | 2.52, 2.56, 2.35 | 0.79, 0.81, 0.76 |
| Now, with 24 | 3.67, 4.00, 3.55 | 2.51, 2.73, 2.43 | 1.15, 1.27, 1.12 |

**So three saturated hosts take 2 to 9% more than they did, and all of that is the keepers' rounds for [24 shards](many-shards.md).** A cluster of 12 hosts or more has as many as before.
That explains about 0.35 of the 0.87 ms since `13a646c`, which we did not run again. This entry's changes took 2 to 8% off a saturated worker in the first runs, and at most 6% in the second.
Sharing one round among a keeper's shards, as [the beat](shared-beat.md) does when cores are short, is the next thing to try.

## What stands in the way

A call runs 27,000 bytecodes in 1,035 functions at 60 to 85 ns each, since nearly all run once and find cold caches. Five copies of its bytes and two hashes of them take another 0.5 ms.
No function of Python has over 2%. Each idea that remains is worth 1 to 2.5% by the profile: one copy for a request and its pins, a quick keyed hash in front of BLAKE3, our own TLS between peers, and outcomes that wait for a row to travel with.
Together they are under a tenth. A third needs compiled rules, or an engine that does not send the prompt's ids back.
