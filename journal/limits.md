# Limits

## The problem

Agents run model-written code with a key to the gate, and a worker that is busy for 3 s is fenced, which refuses a
checkpoint. The only limit was 64 MiB on a body. `tests/limits/measure.py` showed what that left open (CPU time, one
core of a shared machine):

| Input | Before | After |
| --- | --- | --- |
| A continuation in a rollout of 10,000 calls | 10.5 ms | 0.02 ms |
| A history that matches none of them | 49 ms | 0.02 ms |
| A request equal to all of them | 8.1 ms | 0.39 ms |
| 190,000 empty content blocks, under 1 MB | 11.6 s | 0.8 s |

The last was a `+=` on bytes in the canonical form. Reading the code found two more like it, and an amplifier: a
Responses namespace copies its description into each of its tools.

## Long rollouts

| Option | For and against |
| --- | --- |
| Only bound the calls | At 10,000 calls one arrival took 8 to 49 ms (measured), so the bound would be too near real rollouts. |
| Index every rollout | Three dictionaries for each of 100,000 rollouts, where a scan of 33 calls takes 0.03 ms (measured). |
| Index from the 65th call | Chosen. It is derived and never stored, and a test compares it with the scan. |

An index does not help a loop that sends one request for ever, since every call is then a candidate. Refusing equal
requests would break load generators, so the search stops at 1,024 and errs towards a new call or an unresolved link.

## A worker's memory

| Option (argued) | Against it |
| --- | --- |
| Reserve `Content-Length` | 35 stalled connections would fill a worker with nothing. |
| Wait for room | The wait counts against the 30 s, and half-read bodies can deadlock. |
| A separate budget for pauses | A queued call holds the same bytes as a generating one. |
| Charge bytes as they arrive, and refuse | Chosen. |

aiohttp inflates bodies by itself, and goes on reading one after the handler has refused it, key or no key. So that is
off, and we inflate once, with a bound. A full rollout answers 503 rather than 429, as every error worth retrying does.

A byte limit does not bound parsing: `[],` is three bytes and about 70 in memory. Counting only outside strings would
be exact, but tool arguments are strings that we parse too, so commas and brackets are counted everywhere. Bodies under
750 KB skip the count. The first limit was 2,000,000 of both together, and a body of nested objects just under it took
2.8 s. We guessed at the garbage collector, but turning it off gave 2.4 s. Brackets now have a lower limit of their own.

Nesting is checked by a walk of the parsed body. On a request of 122 KB with 33 messages and 12 tools it takes 0.07 ms
of the 0.75 ms that parsing does. Relying on `RecursionError` is free, but its depth varies with the Python version and
the stack, so a row could be accepted and then be unreadable.

One slow parse is harmless, and a hundred that become ready together are not. Threads would not help under the GIL, so
a rollout whose parse took over 2 ms rests for as long again.

## Draining

A stopping worker used to fail its open calls and exit, and stayed in the roster until a keeper noticed.

| For a worker that is idle in a pause (argued) | Against it |
| --- | --- |
| Leave, and refuse the checkpoint | A planned restart costs a checkpoint. |
| Wait for the pause to end | Chosen. Stopping a host can take 28 s, so `rollbook up` gives up after 3 s. |
| Leave, and let the pause go on | Built first: with no open call and no timer fired, its report could change nothing. But a worker lost in a pause must refuse it, and the simulator said so (seed 10). It was also a second way out of the roster. |

A node drains its workers with SIGUSR1, because a SIGTERM to the process group would otherwise reach each
worker twice and mean "stop at once".

## What fuzzing found

Putting each of 24 odd values in each field of a sample found all of these. None could stop a process: each was a 500.

| Input | Now |
| --- | --- |
| A lone surrogate in `previous_response_id` | 400 |
| A lone surrogate in an engine's token ids or weight version, or a span past 2^64 | 502 |
| An engine's `usage` that is not counts, or `tool_calls: 0` | Served. Before, only some dialects could replay it |

Atheris then ran for 60 s on each of nine targets, from 26,000 to 6.6 million inputs each. It found one more: an
archive's index with a right checksum could name a parent that it lacked, which a keeper follows unchecked. That file is
now refused by name. Two other reports were our own wrong assumption that a fuzzer cannot forge a checksum. It does, a
SHA-256 too, by watching the comparison.

## At the edges

A marked retry can replace its own open call when its rollout is at a limit, and a replay is still served. The
worker's own limits apply to them as to any request. Control requests take none of a worker's room, so a full
worker still takes part in checkpoints.

Connections with no request under way, those that have not finished their headers included, may take a quarter of a worker's file descriptors. Beyond that,
new ones close those that have been idle longest, and for at least a second. A connection is also closed after a request that offers an `Upgrade`.

- Replies that are already being generated. They are kept even if they overfill the worker's buffer, and new requests are refused instead.
  One rollout counts for at most half of the buffer against requests of up to 1 MiB.

## Searches in very long rollouts

These searches are bounded, so that a call costs about the same however long its rollout is. No bound can make a link wrong.

| Search | Bound | Past it |
| --- | --- | --- |
| The earlier call of a repeat | The latest 1,024 equal requests, and any with its `Idempotency-Key` | An older one is not replayed |
| The parent among equal replies | 1,024 | The link is `unresolved`, as `ambiguous` |
| Marks and echoes | A history's last 8 replies, or for token ids the rollout's last 16 | This request does not prove an older one |
| Where an unmatched history differs | About 20,000 stored turns, or 2,000 calls | The link is `no_match` with no `detail` |
