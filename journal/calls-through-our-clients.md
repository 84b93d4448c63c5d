# What a call costs through our clients

**The aim:** a call of 128,000 tokens costs at most 1.5 times one of 8,000, less its trip to the engine. **The cluster's CPU meets it, and did before.** With the relay's own CPU it seemed to be missed, [until the rig was mended](#a-p99-of-seconds-was-the-rigs).

We set out to skip bytes, and found more in the small requests around a call. No rig had those, since the cheap agents give no receipts and probe no worker.
`benchmarks/beside.py --sending exec` now puts the real relay before each of them.

## Figures

Ms of CPU a call, in three runs on an idle VM, with all eight clusters at once. Every turn has 4 KB. At 15 calls a second a worker, idling is much of each figure, which lowers the ratios.

```sh
python benchmarks/beside.py rate ../old . --sending new exec --kind tools --tokens 8000 128000 --rate 15 --warm 14 --seconds 20
```

| | Tokens | `043ebffe`: in all | The worker | Now: in all | The worker |
| --- | --- | --- | --- | --- | --- |
| Pieces alone | 8,000 | 10.6, 9.7, 10.2 | 5.5, 5.0, 5.2 | 10.5, 9.5, 10.1 | 5.6, 5.0, 5.3 |
| | 128,000 | 13.2, 12.1, 12.6 | 7.9, 7.2, 7.5 | 13.2, 11.5, 12.0 | 7.9, 6.8, 7.1 |
| `rollbook exec` | 8,000 | 12.6, 11.3, 11.6 | 7.4, 6.6, 6.8 | 11.5, 10.3, 10.7 | 6.5, 5.7, 6.0 |
| | 128,000 | 15.3, 14.2, 14.6 | 9.8, 9.0, 9.3 | 16.0, 13.3, 14.6 | 10.2, 8.3, 9.3 |

The trip takes 0.1 ms and 0.3 to 0.4. Without it, the long call now costs 1.16 to 1.24 times the short one with pieces alone, and 1.28 to 1.37 through `exec`. For the worker alone that is 1.28 to 1.39, and 1.42 to 1.55.
The long calls' relays shared one overloaded process, so their row is the least sure. Counting them and the rig's own load gives 1.50 to 1.56.

## Each change by itself

| Change | |
| --- | --- |
| Receipts and the list of workers are served without aiohttp. The relay probes with an empty receipt, on a connection that it keeps | What `exec` adds to a worker fell from 1.96 to 0.97 ms, in one run at 60,000 tokens. Each call of over 3 s had opened a connection. HTTPS, where that is a handshake, was not timed |
| The start that a request shares with the last one is not looked up again, nor hashed for its bookmark. A history is copied once less | Those passes had 6% of a worker's samples at 128,000 tokens. The table has 0 to 6% |

A bookmark is skipped only if the worker built both requests from the very same bytes. Comparing the lists of digests would be simpler, but they have 128 bits, and an agent could make two pieces collide.

## What still grows with the history

A worker's 1.8 ms more at 128,000 tokens, by the shares of one profile:

| | Ms | Why it stays |
| --- | --- | --- |
| The kernel's trip | 0.3 | The engine needs the whole prompt, and answers with all its ids |
| Copying the answer's 770 KB of ids, and hashing them | 0.6 | They are the proof that this prompt extends its parent's. A comparison would need the last ones kept, and would read twice the memory. [Two](sieve.md) [earlier](cold-calls.md) tries gained nothing |
| Three copies of the request: from pieces, without marks, and with pins | 0.4 | Every step towards the engine takes a body as one string |
| Searches for control tokens, and the rest | 0.5 | A bookmark would have to remember what its history had, for each model |

The relay cuts and hashes each request whole, which costs an agent's machine some ms for a generation of seconds.

## A p99 of seconds was the rig's

One run with `--sending exec` had shown a p99 of 10.9 s. It came back in all three runs at 128,000 tokens, at 3.8 to 15.1 s, while the same calls without relays took 42 to 159 ms.
The rig had all 368 relays in one process, where they waited for Python's lock. It also started them after the warm-up had begun, which made the next clusters' first calls late.
With 12 relays a process, started beforehand, p99 is 43 to 95 ms. We changed both at once, and ran four clusters in place of eight.

The same command with `--seconds 14`, after [tags](second-sight.md), in three runs:

| | Tokens | In all | The worker | The trip | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Pieces alone | 8,000 | 9.2, 11.4, 9.7 | 4.7, 5.8, 4.9 | 0.12, 0.16, 0.11 | 18, 26, 19 |
| | 128,000 | 11.0, 13.4, 11.3 | 6.0, 7.5, 6.3 | 0.38, 0.60, 0.36 | 52, 56, 39 |
| `rollbook exec` | 8,000 | 9.9, 12.4, 10.5 | 5.4, 6.8, 5.7 | 0.15, 0.21, 0.13 | 21, 40, 23 |
| | 128,000 | 11.5, 14.7, 11.7 | 6.7, 8.6, 6.9 | 0.38, 0.53, 0.36 | 95, 57, 43 |

Without the trip, the long call costs the cluster 1.14 to 1.17 times the short one with pieces alone, and 1.10 to 1.16 through `exec`. For the worker alone that is 1.21 to 1.24, and 1.16 to 1.22.
**With the relays and the rig's own load it is 1.31 to 1.38, so the aim is met.** Those take 8 to 10 ms for a short call and 13 to 16 for a long one, their idling included. The rig used to miss the time of threads that had ended.
