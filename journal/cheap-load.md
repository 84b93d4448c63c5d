# A cheap stub and cheap agents

**The aim was under 1 ms of CPU a call for the drill's stub and agents together. They take 2.1 ms, so it is missed.** They took 6.3 to 8.4 before, in earlier runs that were not side by side with these.

On 16 hosts the stub took 5.9 ms a call, a third of the hosts' CPU, so timed runs partly timed the stub. Most of that was reading the prompt and writing its ids.
In timed runs, 99 agents of 100 now send an outline of their messages. The stub and the checks both compute the tokens from it, so every row is still checked, and samples of both kinds.
The price is that damage to a request's messages on the way to the model shows only for the hundredth agent. Drills with faults send no outlines.

All of these are at 250 KB, on a busy machine. The first two are from `journal/experiments/plain_proxy.py cost`.

| ms a call | Stub | Agents |
| --- | --- | --- |
| One process of each, 324 calls/s | 1.29 | 0.79 |
| The same at 644 calls/s | 1.35 | 0.72 |
| `drill scale` with 900 rollouts, 121 calls/s | 2.11 | 1.33 |

## What is left

The profiles are flat. The kernel has a quarter of each process, or 0.5 ms in all, and the interpreter half. The largest function in each is its write to the socket, at 18% and 12%.

We then stopped rendering and splitting an outlined reply. In a hot loop, making an answer went from 0.106 to 0.069 ms. Under load the gain was lost in the noise.

The [rigs'](../docs/contributing/rigs.md) load shows the floor: 0.85 to 0.88 ms at 217 calls/s, and about 0.45 saturated at 128 KB. It has no HTTP library, has the kernel drop each request unread, and records only times.
So 1 ms would take a second stub and a second client on bare sockets, with little room for the record that the checks need. We kept one of each, and use the bare load where only times matter.

## The rigs' loads and options

A checkout is a folder with `src/`. It runs in its own `.venv`, or else in the rig's, with the rig's native module.

| Kind of call | |
| --- | --- |
| `chat` | A history of 250 KB on average. 30% of replies are streamed. |
| `tools` | Every reply is a tool call, and the cluster pins the model and the sampling. |
| `token-in` | The same in token-in mode, with the `qwen3` renderer. |

Agents send whole requests. With `--sending new`, `reopening.py`'s send [only what is new](../docs/failover.md#sending-only-what-is-new). `beside.py --sending whole new` compares the two.

It runs a worker and three keepers in one process on a virtual clock, so a busy machine gives the same counts. It sees no kernel time and no cold caches.

CI fails at 5% over `benchmarks/ruler-budget.json`, or 15% on another build of Python than the one that wrote it. The budget's unit is a fixed piece of Python, which is counted on the same machine.
After a gain, lower the budget with `--write`. A commit that raises it says why.

It prints the stall and its steps, the waits after a reopening, a restore's wave, and errors by phase. `plain` is a proxy that stores nothing and holds calls through the same pauses.
The default is three workers with 625 rollouts each, as 40,000 have on 16 hosts, and three rollouts that go 30 times as fast. That needs root and five cores of its own.

Each host is a network namespace, with etcd, TLS and a round trip of 3 ms. The agents share an uplink that a wave fills, so it drops acknowledgements too.
It lengthens a plain proxy's waits too. To tell the uplink's part from the CPU's, try `--uplink 0`, or `--calm 3`, which keeps the next requests back. `--steps calls` also times permissions and acknowledgements.
`journal/experiments/acknowledgements.py` has the same wave with only the clients' sockets, for quick trials.
