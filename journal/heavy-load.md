# The heavy load

**The problem.** The largest published run that we know of makes half a million tokens a second, with prompts of 108,000. Our loads had prompts of half that size, and no sampling masks.
`drill scale heavy` has 32,000 rollouts and 2,000 calls a second on 16 hosts. A prompt has 128,000 tokens on average, and a reply 500, each with a mask of 13 ids.
One host's share is 2,000 rollouts and 125 calls a second. Everything here ran on a few cores of a busy 32-core VM, with the stub or the rigs' model. No real engine has had this load.

## A wrong guess

We expected the masks to be the cost, since `benchmarks/recording.py` put them at 7 µs a token on vLLM. But the stub's rendering of a chat had no prompt, so that figure hid the larger one.
Masks come only by vLLM's route for ids, so the prompt's ids crossed the network three times in chat mode and four in token-in mode, and were scanned as JSON several times.

## Bytes

With ids of 6 bytes each in JSON, as in the rigs. The stub's have 9.

| MB in a call | From the agent | To the renderer, and back | To the generator | Its answer | In all | A host, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| Chat, before | 0.51 | 0.51, 0.77 | 0.77 | 0.85 | 3.4 | 426 |
| Chat, now | 0.51 | 0.51, 0.77 | 0.77 | 0.08 | 2.6 | 330 |
| Token-in, before | 0.51 | 0.77, 0.77 | 0.77 | 0.85 | 3.7 | 459 |
| Token-in, now | 0.51 | 0, 0 | 0.77 | 0.08 | 1.4 | 170 |

The masks themselves are 28 KB a call, or 3.5 MB/s a host before compression and the three copies. So the prompt is 97% of the bytes, and no form of masks would matter.
On this machine a socket's two ends take 0.20 ms for a MB, and BLAKE3 0.27. Moving a chat call's bytes once and hashing its text and ids would take about 0.6 ms.

## What each change gained

CPU ms a call of workers and keepers, from `benchmarks/beside.py rate --kind heavy --kb 512 --rate 5 --seconds 14 --warm 20` and the same with `heavy-token-in`. The three commits ran at the same moment, three times.

| | Chat | Times less | Token-in | Times less |
| --- | --- | --- | --- | --- |
| `5200de5d` | 16.2 to 19.5 | | 21.8 to 24.9 | |
| `a3230121`: ids are never parsed or echoed, a text completion is rendered without its prompt, and masks are read as bytes | 12.2 to 14.7 | 1.32 to 1.35 | 16.9 to 19.0 | 1.29 to 1.32 |
| `bd7de100`: masks and the count of ids in the native module, and logprobs without their bytes | 11.1 to 13.5 | 1.44 to 1.49 | 15.2 to 16.9 | 1.44 to 1.47 |

In one more run, a call of the same size with no masks and 300 tokens took 12.1 ms, against 13.5. So masks and their longer reply now add 12%.

- **Masks as bytes, in Python,** were a second wrong guess. We reckoned on 0.2 ms a call, and the profile showed 0.7.
- **A render without the prompt** is used only if the prompt and the request's limit fit the context. Otherwise the server's own refusal would be lost, since its generator does not check that.
- **With no echo,** nothing compares the engine's prompt with ours but its count of tokens. That route takes the ids as they are. With media it does not, so the echo stays there, and in streams.
- **Top logprobs on vLLM** took about 35 µs a token for 20, down from 45, and [now take a quarter of that](#top-logprobs).

## Top logprobs

vLLM writes 1.25 KB of JSON for each token's 20. A worker passed over that three times, made 21 objects, and sorted them. `native.ranked` now cuts the lists out in one pass, as is done for masks.

| A reply of 4,000 tokens from the stub, on one core | µs a token beyond masks |
| --- | --- |
| Objects | 23.1 |
| One native pass | 5.4 |

Each is the median of five calls of `benchmarks/recording.py`'s `measure`. The pass is 1.6 µs, receiving the bytes about as much, and most of the rest is the answer of `derender`.
Stripping the keys with `translate` and decoding bare numbers took 3.1 µs before any sorting, so it was not built. A request that asks for top logprobs of its own, or an answer in another spelling, is read as before.

## One host's share

```sh
rollbook drill scale heavy --hosts 3 --workers 1 --rollouts 2000 --readers 1 --processes 2 --routing base-url --warm 50 --ramp 30 --hold 20 --play 20 --checkpoints 3 --audit 20
```

Once, at `56567152`, on 7 cores with the agents and the stub. Three workers stand for a host's four, and each call has its three copies. All six promises held, and the reader checked every mask that it was given.

| | |
| --- | --- |
| Calls a second, and generated tokens | 137, about 68,000 |
| CPU ms a call: workers, keepers, reader | 13.1, 4.1, 0.4. That is 2.4 cores |
| Added latency at p50 and p99 | 29 and 173 ms |
| From an ending until it is read, and deleted, at p99 | 0.6 and 1.2 s |
| Saves | 5.8 s for the first 690 MB, then 1.7 to 3.2 s for 194 to 299 MB |
| Stall, with about 900 held and 650 queued | 0.86, 1.03 and 1.17 s |
| Restore, until every first call is admitted | 4.4 s |
| A worker's memory | 1.2 GB |

A second run, on six cores, had 137 calls a second, stalls of 1.1 to 1.4 s and a restore of 7.6 s. The three copies grew by 20 MB a second, and took 4.7 GB after 200 s.

## The stall

From `benchmarks/reopening.py here --kind heavy --kb 512 --rollouts 1500 --uplink 0 --routing base-url --warm 45 --hold 20 --play 14 --checkpoints 2 --restore 0`, on 5 cores. Each worker has its load in a full run.

| Median of two, ms | Stall | The last queued call | The commit |
| --- | --- | --- | --- |
| A proxy that stores nothing, and asks for no masks | 261 | 261 | |
| rollbook | 880 | 640 | 807 |
| With `generate_ahead` | 734 | | 660 |

In an earlier turn on busier cores, `5200de5d` could not keep up with this load: it served 79 calls a second in chat mode and 35 in token-in mode, where `bd7de100` served 104 and 108.
Their stalls were 1.6 against 1.2 s, and 4.6 against 1.1 s.

A host sends 0.8 GB for its 650 queued calls, which takes 0.27 s at 25 Gbit/s and 0.67 s at 10. In token-in mode it sends 0.5 GB.

## What stands in the way

- **A call's CPU is ten times its bytes' floor, and no line has over 7% of it.** By `perf`, before the native masks, the interpreter had 45% of a worker, the C library 14% and the kernel 12%. Most of that is the cost of [any call](cold-calls.md).
- **The commit ends the stall,** even with no call queued. Rendering queued calls in the pause could gain at most what `generate_ahead` does, which is 150 ms, and a server would then hear of calls that the gate keeps. So it was not built.
- **A call holds the request with its ids while it generates.** That is 0.77 MB, which now counts against its worker's buffer.

## On sixteen hosts

**The question.** One machine holds a host's share. Does every promise hold at a million tokens a second, when each row's masks cross a network to two more copies and to eight readers? And what is the stall?
That needs about 50 cores and 1.1 GB/s from the agents, which one machine cannot give beside the cluster.

**It passed,** at `ae316875`, on 16 VMs of 8 cores with eight of 4 cores for the agents. All six promises held over 399,743 replies, at 2,090 calls a second of 499 KB each.

```sh
rollbook drill scale heavy --processes 3 --routing base-url --warm 60 --ramp 40 --hold 20 --play 20 --checkpoints 3 --audit 30 --each --go-on
```

| | |
| --- | --- |
| CPU a call, in ms: workers, keepers and the stub | 15.5, 6.5, 6.2. That is 1.7 to 2 times what one host's share took on one machine |
| A steady call's added latency, at p50 and p99 | 79 and 894 ms |
| The stall of a plain pause of 6 s | 1.19 s |
| With `each`, and holds of 20 s | 1.79, 0.72 and 1.94 s. The median queued call took under 0.1 s, and the last was on another host each time |
| From an ending until it was read, at p99 | 1.1 s |
| A restore with whole requests, until its last first call | **23.6 s**, with the agents' own processes up to 6.6 s late |

With no fault, one worker was quarantined for answering in 90 ms, and 39 calls had to be sent again. There were no saves.
