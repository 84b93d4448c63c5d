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

Loads ride on the reports that judge the servers' health. A model with one spot makes no offer, and the ruler stayed within 0.2% of its budget.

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
| [A hash, and the ranks take turns](patches/placement-by-hash.patch) | 8.4 (8.3 to 9.8) | 16.6 (16.2 to 21.7) | 25.4 (24.2 to 26.5) | 61% |
| [A hash for the rank too](patches/placement-by-hash-with-ranks.patch) | 8.3 (8.2 to 9.9) | 20.9 (19.7 to 25.5) | Not run | 79% |
| [Each worker's own calls alone](patches/placement-by-own-calls.patch) | Not run | 12.0 (10.6 to 13.8) | Not run | 79% |
| **The cluster's load** | 7.3 (7.1 to 7.6) | 8.6 (8.3 to 10.6) | 23.6 (23.2 to 24.0) | 79% |

Fixing the rank without knowing the load gains the cache and loses more in queues. The two middle rows are from when the benchmark waited before `uneven`.

## Rollouts that have ended

A new rollout counts as a quarter of a call, or one server could get every rollout that starts while the others are in their tools. At first it counted for 30 s, even if it had ended.
So the rollouts that had avoided a busy server hid its load from the next step. The benchmark showed this, and was wrongly made to wait 31 s before its step, which gave 9.4 s. It now waits for nothing.

Clients need not declare an ending, so a worker cannot be told of each. It stops counting a rollout when a later call arrives for that spot or the first call is given up, and stops counting all
once it has placed none for two reports.

The first four columns are how many of 60 rollouts go to a server with 19 calls, beside three idle ones (`measure_bursts`). The last two are the benchmark's seconds. Its `steps` runs four in a row beside the long generations.

| A rollout counts | Steps, 1 turn | Steps, 6 turns | No barrier, 1 turn | No barrier, 6 turns | `uneven` | `steps` |
| --- | --- | --- | --- | --- | --- | --- |
| For 30 s | 11 | 10 | 12 | 12 | 14.6 (14.5 to 17.9) | 54.6 (52.2 to 55.2) |
| Until it is back | 11 | 6 | 12 | 5 | Not run | Not run |
| Until a lull | 5 | 6 | 10 | 7 | Not run | Not run |
| **Until either** | 5 | 6 | 10 | 5 | 8.2 (7.9 to 9.3) | 32.4 (31.9 to 34.1) |

Those runs made their tail by cancelling the rollouts that landed elsewhere. That can now go on for ever, so the benchmark lists only one server meanwhile, as in the earlier table.
Made that way, `steps` took 42.9 s in one run, and three did not end within a limit of 125 s. Why it is slower is not known, and the first design was not run that way.

Rollouts of one turn that start with no lull still count for 30 s, since to a worker they look just like rollouts in long tools. [Counting them for less, once none has come back for a while](patches/placement-expecting-none-back.patch),
only moves the error to where it lasts for a whole rollout:

| Once none is back | No barrier, 1 turn: a busy server's share of 60 | 400 that start in 40 s and stay in their tools: the fuller of two servers |
| --- | --- | --- |
| **They count for 30 s all the same** | 10 | 224 |
| For 10 s, they count for 3 s | 6 | 329 |
| For 10 s, they count for 5 s | 7 | 289 |
| For 15 s, they count for 3 s | 5 | 312 |

The quarter, the 30 s and the two reports were not tuned.

## The cost

With its model listening on more ports, the ruler counted 12.01 million instructions for a chat call with one server, 12.07 with 2 and 13.02 with 200. That includes the work of each second, shared among 80 calls.

At first each new rollout scored every spot again, which took 260 µs with 200 spots and 2,500 µs with 1,600. Doing that once for every eighth as many rollouts as spots takes 18 and 47 µs.
Doing it only at each report kept the random parts too long: the fullest of four servers got 26 and not 22, where 20 is even.
The watcher also made its list of loads afresh for each report, in 1,500 µs with 1,600 spots. Keeping it takes 10 µs. Each answer still carries the whole list.

## What the servers take

These were read in each release. Real vLLM and SGLang with one rank are counted as one, and answer calls that were placed on ranks 0 and 3, in chat and token-in modes.
SGLang with two generated each call on the rank that it named. vLLM was not run with several, since each needs its own NUMA node on a CPU.

| Release | Rank | Number of ranks | Session |
| --- | --- | --- | --- |
| vLLM 0.36.0 | `X-data-parallel-rank`, on chat, completions and generate. It counts from the server's own first rank, and one out of range is refused | The `engine` labels in `/metrics` | `X-Session-ID`, which does not pick a rank |
| SGLang 1.0.1 | The same header, on chat and completions. It aborts a request for a retired rank | `internal_states` in `/server_info` | |
| `vllm-router` 0.2.0 | | | `X-Session-ID`. Only its binary was searched |
| `sglang-router` 0.3.2 | | | `X-SMG-Routing-Key`, likewise |

So a request whose rank is refused is sent again with none, and a call that has failed twice names none.

**What is left.** Load counts calls and not tokens, takes all ranks to be equally fast, and leaves out other clients. A rollout is never moved to even things out.

## The rules in full

Load is the cluster's own open calls, plus a quarter for each new rollout.
`rollbook engine list` shows each server's `calls`,
and in `ranks` those of each rank. They are a second or two old.

| When | The rollout |
| --- | --- |
| Its server is [unwell](../docs/reference/engines.md#health) or not listed | Uses one other, picked by its id, until that server is back |
| It is a [fork's child](../docs/forks.md) | Starts where its parent is, until that is about 8 calls above the least loaded |
| It comes from an archive or an earlier release, or began while there was one server with one rank | Is placed at its next call |
| A call is its client's second retry or later | Makes that call on another server, with no rank |
| A call has failed twice, or its worker has just started | May get any rank |

Ranks are counted every 30 s, from vLLM's `/metrics` or SGLang's `/server_info`, and named in `X-data-parallel-rank`.
Rollouts that start within about two seconds of one another are spread by an estimate.
