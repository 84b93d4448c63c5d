# Placing rollouts by load

**The problem.** A hash of its id picked a rollout's server. One with 19 long generations got 16 of the next 60 rollouts, beside three idle ones. And a server with data parallel
ranks sent each turn to another rank, which lacked its history.

## Who decides

| Option | Verdict |
| --- | --- |
| Ask one process for each new rollout | Not built. It adds a round trip, and a process to fail over |
| Each worker remembers its own choice | Not built. A rollout's calls go to any worker |
| The shard chooses | Not built. Keepers would need the list of servers, their health and their loads |
| Read each engine's gauge of requests | Not built. It would see other clients, but not the calls that a pause has queued |
| **Every arrival offers its worker's least loaded spot, and the shard keeps the first** | Chosen |

A *spot* is a server and a rank. It is one fact for each rollout and model, kept outside the rollout's branches, so a restore and a rewind need no code for it. It never changes: while its
server is away, the old hash picks a substitute that all workers agree on. So a server that returns has its rollouts back, and does not draw every new one.

Loads ride on the reports that judge the servers' health. A model with one spot makes no offer, and the ruler stayed within 0.2% of its budget. The cost with several spots was not counted.

## Bursts

Reports are a second old, and a step's rollouts start within that second. These are the calls and new rollouts on the fullest server, as the median of five seeds in virtual time
(`python -m tests.sim.measure_bursts`). The first three have 128 workers and 8 servers. The last has 4 and 2, and its first calls end at once.

| Design | 900 at once, with one server idle | The same in 2 s | 128 at once | 400 in turn, with one server 6 calls ahead |
| --- | --- | --- | --- | --- |
| An even spread | 200 | 200 | 26 | 203 |
| [The reports and the worker's own calls](patches/placement-by-reports-alone.patch) | 900 | 461 | 94 | 209 |
| [Also counting each own placement once for every worker](patches/placement-with-no-random-part.patch) | 212 | 236 | 87 | 211 |
| **Also a random part, of up to one call for each worker** | 207 | 209 | 32 | 208 |
| [That, with no weight for recent rollouts](patches/placement-by-open-calls-alone.patch) | 207 | 205 | 32 | 400 |

## Against hashing

`benchmarks/placement.py` runs 80 rollouts of 4 to 10 turns through 4 workers, on four stubs with two ranks of eight slots each. In `uneven`, long generations hold three quarters of one server.
`steady` runs four such steps with no barrier. These are seconds for the step: the median and range of three, on a busy machine.

| Design | `burst` | `uneven` | `steady` | Prompt tokens cached |
| --- | --- | --- | --- | --- |
| [A hash, and the ranks take turns](patches/placement-by-hash.patch) | 8.4 (8.3 to 9.8) | 16.3 (15.1 to 21.5) | 25.4 (24.2 to 26.5) | 61% |
| [A hash for the rank too](patches/placement-by-hash-with-ranks.patch) | 8.3 (8.2 to 9.9) | 20.9 (19.7 to 25.5) | Not run | 79% |
| [Each worker's own calls alone](patches/placement-by-own-calls.patch) | Not run | 12.0 (10.6 to 13.8) | Not run | 79% |
| **The cluster's load** | 7.4 (7.3 to 7.6) | 9.4 (8.3 to 10.9) | 24.0 (23.4 to 24.5) | 79% |

Fixing the rank without knowing the load gains the cache and loses more in queues.

**The price of counting recent rollouts.** The first run of `uneven` showed no gain: 17.3 s (10.2 to 18.7). The benchmark makes its tail by starting rollouts and cancelling those that land
elsewhere, and the step began 3 s later. Those still counted as a quarter of a call each, which hid the tail. With no such weight it took 8.7 s (7.4 to 9.0). The table's runs by load wait 31 s
(`--settle`). So a server that is N calls ahead is spared only until each other has had 4N more new rollouts in 30 s. The weight stays, since without it a server can get every rollout that starts
while the others are in their tools, and they never move. Its size and its 30 s were not tuned.

## What the servers take

These were read in each release. No real engine was run with several ranks.

| Release | Rank | Number of ranks | Session |
| --- | --- | --- | --- |
| vLLM 0.36.0 | `X-data-parallel-rank`, on chat, completions and generate. It counts from the server's own first rank, and one out of range is refused | The `engine` labels in `/metrics` | `X-Session-ID`, which does not pick a rank |
| SGLang 1.0.1 | The same header, on chat and completions. It aborts a request for a retired rank | `internal_states` in `/server_info` | |
| `vllm-router` 0.2.0 | | | `X-Session-ID`. Only its binary was searched |
| `sglang-router` 0.3.2 | | | `X-SMG-Routing-Key`, likewise |

So a request whose rank is refused is sent again with none, and a call that has failed twice names none.

**What is left.** Load counts calls and not tokens, takes all ranks to be equally fast, and leaves out other clients. A rollout is never moved to even things out.
