# Serving plain calls without aiohttp

**Chosen: a connection serves plain model calls itself, and gives itself to aiohttp at the first other request.**

We had [built such a server once and dropped it](http-server.md), since 4 to 8% did not pay for a second reader of
requests. We took it up again because the goal became half the CPU for a call, and the server, body and handler were 14% of a
worker's samples.

## What it is

`server/http/plain.py` takes only a POST in HTTP/1.1 with a `Content-Length`, whose head came in one read, is ASCII, and has no
repeated header, encoding, `Expect` or `Upgrade`. It refuses nothing, so every limit on a head and every message about bad HTTP is
still aiohttp's. Both ways lead to one `call` in `server/calls/serving.py`, and one `Upload` counts a body's room and its patience.

| Option | Verdict |
| --- | --- |
| All of HTTP on httptools | Not built. Chunks, `Expect`, HTTP/1.0 and the limits would be written twice |
| Lend aiohttp one request, and take the connection back | Not built. We would have to find that request's end ourselves, and hook aiohttp's private loop |
| Hand over for good | Chosen. A proxy that mixes control requests and calls on one connection pays the old price on it |
| Read a body into a buffer of its `Content-Length` | Not built. A sender that stalls would hold memory for what it only promised. A body that comes in one read is copied once |

In the tests, all 83 calls of OpenAI's and Anthropic's Python SDKs were plain.

## Numbers

A worker's CPU in ms a call, from `benchmarks/worker.py --stubs 1 --seconds 6 --cpu N` on Python 3.11. Other work kept the
load at 30 to 90 on 32 cores, so the versions of each comparison ran at once on one CPU. Each cell has three rounds. Compare
the same round along a row only.

| Change | Requests | Before | After | Saved |
| --- | --- | --- | --- | --- |
| Classes for four generators under `contextlib`, a copy and two system calls less (`91156c9`) | 4 KB | 1.38, 1.68, 1.57 | 1.32, 1.59, 1.46 | 4 to 7% |
| | 130 KB | 2.69, 2.29, 2.23 | 2.68, 2.24, 2.18 | 0 to 2% |
| Plain calls (`2251d23`) | 4 KB | 1.59, 1.48, 1.29 | 1.44, 1.34, 1.18 | 9% |
| | 130 KB | 2.40, 1.88, 2.17 | 2.24, 1.76, 2.07 | 5 to 7% |
| Plain calls again, against the same commit with their route removed | 4 KB | 1.68, 1.14, 1.43 | 1.59, 1.05, 1.32 | 5 to 8% |
| | 4 KB, each on a new connection | 1.55, 1.13, 1.18 | 1.33, 1.02, 1.07 | 9 to 14% |
| | 130 KB | 2.07, 1.79, 2.22 | 2.00, 1.72, 2.11 | 3 to 5% |

Removing a call's three timeouts and its histograms altogether seemed to save 4 to 10% more. So we made the timeouts share
a timer (`adapters/time_limit.py`). Four rounds of 6 s then ranged from 7% better to 2% worse, which said nothing. Six rounds
of 15 s at 4 KB, with the old version run twice as a control, gave this:

| Version | Rounds | Mean |
| --- | --- | --- |
| Before | 1.15, 1.21, 1.13, 1.21, 1.17, 1.24 | 1.185 |
| Before, a second copy | 1.18, 1.20, 1.17, 1.23, 1.18, 1.24 | 1.200 |
| A shared timer | 1.15, 1.19, 1.12, 1.20, 1.15, 1.17 | 1.163 |
| That, and no histograms at all | 1.14, 1.17, 1.09, 1.18, 1.15, 1.20 | 1.155 |

We kept the shared timer for its 2%. Cheaper histograms could save under 1%, so they stay the library's.

## What is left

These are shares of a worker's samples with plain calls and before the shared timer. A relay that parses and stores nothing
takes 0.23 ms for 250 KB, and these stages together take about 0.4 ms at 130 KB, without the event loop's 11%.

| Stage | 4 KB | 130 KB |
| --- | --- | --- |
| Reading the head and the body, and dating them | 5% | 4% |
| The handler and the caller | 5% | 3% |
| The engine's client and pool, about half of it the one send | 7% | 8% |
| The client's socket | 7% | 5% |
| Timeouts | 2% | 2% |

The client's socket takes about 15 system calls, and each serves a promise: looks at `tcp_info`, a second descriptor, four
options for the [lease](lost-workers-sockets.md), and four sends for a [prompt acknowledgement](what-tcp-shows.md).
Python 3.11 also calls `getpid` about 48 times a call, at 0.3 µs each, to find the running loop.

## How it was checked

`tests/front/test_connection.py` sends random pipelines, cut at random, to a port with plain calls and to one without, and
compares every response. 2,100 seeds agreed. Of 3 million mutated heads, 234,000 were taken for plain, and aiohttp's parser read
each of them in the same way (the fuzz target `head`).

## Wrong guesses

- We expected the copies of a body to matter. The change that removed one saved more on small requests than on large ones.
- Starting a handler sooner is not harmless. On Python 3.11 aiohttp takes one more turn of the loop, so a plain retry would pass a
  first try that was not plain. A plain call now waits for that turn.
- Of 13 faults planted in the new code, the first tests missed four: `Expect`, the end of an arrival, and two checks of room.
