# What fewer rounds and wake-ups can save

**Decision:** the rounds stay as they are. A worker reaches its own host's keepers through a Unix socket, and a Messages or Responses history is translated only at its end.
**The aim was half of `1b8c8a4`'s CPU, and it is missed: a chat call takes 74 to 94% of it with TLS, 87 to 96% without, and 68 to 80% when saturated.**
[We had concluded](sixteen-hosts.md#what-we-had-wrong) that only fewer rounds could halve it. That was wrong: taking a whole round out saved 4%.

## One call, counted

From `strace` on a worker and a keeper, for a call that shares nothing. The third copy gets its entries with the heartbeats, and is left out.

| | Messages | Synced writes | A loop wakes | What the promises need |
| --- | --- | --- | --- | --- |
| Arrival | 4 | | 4 | All, since [a deposed leader must not admit a call](rounds-of-a-call.md) |
| Row and permission | 4 | 2 | 6 | All but the leader's wake-up for its own write |
| Outcome | 2 | | 2 | None of its own, if a dead worker may leave more calls in doubt |
| The agent and the engine | 4 | | 2 or more | All |

So the least is 12 of 14 messages and 11 of 14 wake-ups.

## Each change by itself

`benchmarks/beside.py rate --rate 55`, two clusters on four cores for 12 or 15 s, with the [beat](shared-beat.md) kept off. Two copies of the same code then differed by 1%.
The beat had probably been much of the earlier noise, since each cluster turns it on by itself. Each figure is one run, in ms a call.

| Change | Without, with | Saves | |
| --- | --- | --- | --- |
| No TLS at all | 7.79, 7.21; 8.21, 7.61 | 7% | A bound. The rig had never run with TLS, which every real cluster has |
| A Unix socket within a host, with TLS | 7.92, 7.73; 8.09, 7.88; 9.89, 9.61 | 2 to 3% | **Kept** |
| The same, without TLS | 7.60, 7.61; 7.77, 7.67 | 0 to 1% | |
| Remembering keys' signatures, and a meter's labels | 7.05, 6.96 | 1% | **The first is kept** |
| No round for an arrival | 7.74, 7.41 | 4% | A bound. It is unsafe |
| [An outcome's answer rides on the next](patches/answers-to-outcomes-ride.patch) | 8.12, 8.14 | None | |
| [Timers that outlast a push](patches/timers-that-outlast-a-push.patch) | 6.84, 6.82 | None | |
| Pings, upkeep and the scrub a tenth as often or less | 7.56, 7.31 | 3% | A bound. Failover times rest on the pings |
| `SCHED_BATCH`, so that a wake-up preempts nobody | 7.59, 7.71 | None | It did take out 6% of the context switches |
| Huge pages, for 60% of the heap | 8.26, 8.11 | 2% | Close to the noise, and [it lost before](patches/huge-pages.patch) |
| Python 3.13, as conda-forge builds it | 7.59, 7.21 | 5% | The user's choice |

## Where the time is

By `perf`, the interpreter has 60% of a worker and 51% of the keepers, and the kernel 14 and 36%. A call runs 49,000 bytecodes in 1,950 function calls, which is about 90 ns for each bytecode.
Most run once a call, so they probably find cold caches. These machines have no counters to show that. A worker with 13 calls a second and idle cores was no quicker for each call.

A round that is taken out leaves its entry, which is still decided, encoded and folded three times. By a profile on `SIGPROF`, the largest function of a worker is zstd's 4%.
That profile predicted the 1% of the signatures, and the counts of wake-ups predicted gains that did not come.

All the bounds above, unsafe ones included, add up to about a fifth. Half needs the interpreter's 4.4 ms to fall to about 1.2, so compiled rules or far fewer of them. [A compiler saves far less](compilers.md).

## Against `1b8c8a4`

In turn on an idle VM of 32 cores, three runs each, in ms a call.

| | `1b8c8a4` | Now |
| --- | --- | --- |
| Chat, 80 calls/s a worker, with TLS | 8.84, 7.91, 7.48 | 6.56, 7.44, 5.87 |
| Chat, saturated | 4.21, 4.25, 3.69 | 3.15, 3.38, 2.51 |
| Chat, 60 calls/s a worker, no TLS | 8.57, 9.19, 7.74 | 7.71, 8.02, 7.45 |
| Token-in, at the same moment as that | It could not keep up | 10.47, 10.69, 9.91 |

Token-in mode costs 1.36, 1.33 and 1.33 times chat, against an aim of 1.3. By the ruler it is 1.48. Reading the parsed reply for the check of the vocabulary, and remembering the tokens of a turn's markup,
took about 1% off its instructions. In real time that was within the noise. Of its 5.1 million instructions over a call with tools, about half are the tokenizer's.

## Translating only the end

Each Messages or Responses call translated its whole history. Ms of CPU from the request's bytes to the chat request, best of 12, or of 3 for the last row, on a busy machine:

| | Chat | Messages, before | After | Responses, before | After |
| --- | --- | --- | --- | --- | --- |
| 443 KB in 100 rounds | 0.20 to 0.30 | 2.90 | 0.44 to 0.81 | 2.81 | 0.43 to 0.77 |
| The same, with 53 KB of tools | 0.24 to 0.31 | 3.31 | 0.73 to 0.90 | 3.23 | 0.80 to 1.01 |
| 4 MB in 900 rounds | 6.4 to 8.4 | 38 | 10 to 11 | 39 | 10 to 12 |

A worker keeps the chat JSON of a history's start, with each long text as a place in the request, so it holds little more than the replies. The result goes through the scanner as any chat request does.
The last two turns are never kept, since clients move `cache_control` marks along them.

- A history that the worker has not seen costs about half as much again as it did, which is 1 to 3 ms more at 443 KB.
- Tools are still translated for each call. So are histories with item references, `additional_tools` or an expiring message.
- The first version searched for each text from the last one on. Tool results that had been put in order made that quadratic: 368 ms for a first call of 4 MB.
