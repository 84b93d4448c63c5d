# aiohttp against uvloop and httptools

**Chosen: our own client on httptools for model servers, and aiohttp's server for agents.** Plain calls have [since left aiohttp](plain-calls.md) too.

Once the parsing had been cut ([cost-of-a-call.md](cost-of-a-call.md)), a fifth of a worker's samples were in aiohttp:
about 13% in its client and 7% in its server, with the kernel's share of a send counted in the client's. So we built a
lean version of each.

| Commit | Server | Client |
| --- | --- | --- |
| `9c8b2b0` | aiohttp | aiohttp |
| `eca3499` | aiohttp | httptools, `engines/servers/engine_http.py` |
| `e40ae48` | httptools, `server/lean.py`, reverted by `eca3499` | httptools |

## Numbers

A worker's CPU in ms a call, from `python benchmarks/worker.py --cpu 29 --stubs 1 --seconds 6 --cases chat 4kb`. The
machine was overloaded, so the three versions ran at once, pinned to the same CPU. Compare along a row only.

| Requests | Round | All aiohttp | Lean client | Lean client and server |
| --- | --- | --- | --- | --- |
| 130 KB | 1 | 1.55 | 1.43 | 1.32 |
| | 2 | 1.66 | 1.43 | 1.32 |
| | 3 | 1.76 | 1.48 | 1.41 |
| 4 KB | 1 | 1.65 | 1.32 | 1.23 |
| | 2 | 0.95 | 0.78 | 0.73 |
| | 3 | 1.05 | 0.85 | 0.78 |
| Median saving on the column before, 130 KB and 4 KB | | | 14%, 19% | 8%, 7% |

Two earlier rounds at 130 KB, with 24 callers in place of 48, gave the lean server 5.5% and 4.0%.

## Why one and not the other

| | Lean client | Lean server |
| --- | --- | --- |
| Saves | About 0.2 ms | About 0.1 ms |
| Size | 230 lines, and it replaces aiohttp's client here | 160 lines, and aiohttp's server stays |
| Its peer | A server that the operator named | An agent, which runs code that a model wrote |
| It must get right | One request, then one answer. llhttp does all the framing | Where a request ends, pipelining, back-pressure, and errors before the body is read |

The control API shares the port, and a connection may carry both kinds of request. So the lean server took only plain
calls (HTTP/1.1, a `Content-Length` up to 1 MiB, no `Expect`), and handed the connection to aiohttp for anything else. That
is two implementations of request framing on the one port that untrusted clients reach, and a second look-alike of
aiohttp's request for the routes to keep working with. It passed the tests of calls, keys and delivery through TLS, but it
still had no idle timeout and no lingering close. We did not think 4 to 8% worth that.

Judging delivery is the same with both, since replies are written straight to the socket.

## Wrong guesses

- We expected the server to be the larger half. It is the smaller, because replies already bypass it.
- The server's worst cost was not CPU. uvloop accepts one connection in each turn of the loop, under either parser, so a
  crowd waited for as many turns. `server/http/port.py` now accepts them itself.
