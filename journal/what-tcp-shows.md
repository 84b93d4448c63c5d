# What TCP shows about a client

A checkpoint must hold a held call exactly when its client stayed and took the reply. Agents use unmodified SDKs, so the
worker's only witness is its socket. This is what that witness can say.

All figures are from loopback on Linux 7.3, on a busy 32-core machine. A real network adds its round trip to each window,
which was not measured. A vanished client is a socket with a filter that drops every packet.

## Acknowledgement

A 2,000-byte reply, 20 tries each. A *used* connection had carried 30 quick exchanges. Waiting 1.5 s before the reply
changed none of the outcomes.

| The client | New connection | Used connection |
| --- | --- | --- |
| stays, and reads or does not | Acknowledged at once | Acknowledged after 43 ms (47 at most) |
| reads, then closes | At once | At once: the FIN carries it |
| reads, then resets | At once | **Reset, never acknowledged**, 20 of 20 |
| closes without reading | At once | Reset, never acknowledged, 20 of 20 |

- An acknowledgement says that the kernel has the reply, not that the agent read it. A client that never read took
  128,000 bytes with the default buffers.
- The last two rows look the same to the worker, which calls both cut off. So a client that reads a reply and resets a
  used connection within about 40 ms has a reply that the ledger calls abandoned, until a quote, replay or ack says
  otherwise. Ordinary clients close with a FIN. HAProxy resets: see [bugs-races.md](bugs-races.md).
- A commit waits for these acknowledgements, so it took at least 43 ms if any held call was on a used connection.

## Getting the acknowledgement sooner

The table above is for a reply in one segment, and its third row breaks the first promise. Options:

| Option | Verdict |
| --- | --- |
| `Connection: close` on every reply (measured: acknowledged at once, 20 of 20) | A connection for every call, and soon a TLS handshake |
| Call every unacknowledged reset `in_doubt` (argued) | Clients that leave at the release would refuse checkpoints with no fault |
| **End the reply with tiny segments** | Linux acknowledges at once when its reader has drained two small segments |

A client made 25 quick exchanges, read the last reply and reset. These are the replies that were never acknowledged,
over four kinds of size (300 bytes to 200 KB), on loopback with each MTU:

| The reply's end | MTU 65,536 | MTU 1,500 |
| --- | --- | --- |
| One write | 330 of 400 | 121 of 400 |
| One byte apart | 0 of 200 | 98 of 200 |
| Two bytes apart, back to back | 259 of 1,600 | 3 of 1,600 |
| **Three bytes apart, back to back** | 7 of 1,600 | 14 of 1,600 |

One byte looked perfect until the MTU was a real one: the body's own acknowledgement then leaves the last byte alone.
Two fail when the first of them tips the count over one segment. The first try at measuring showed no delay at all,
because a client that pauses between calls is not in Linux's interactive mode.

It costs three more sends a reply, so [clients that acknowledge at once are now spared it](commit-tail.md#on-16-hosts). It is a heuristic of one kernel, and a network card that merges segments may defeat
it, so nothing relies on it: what is left is still cut off until a quote, replay or ack says otherwise.

## Clients that stop early

Those three bytes were a stream's framing. A loop that stops at `data: [DONE]`, or at `finish_reason`, is done before the last of them has
been sent. It closes, the last byte draws a reset, and a reply that it used was `abandoned`: 49 and 67 of 600 calls in two runs, with 16 such
clients on two cores. Every client of ours read to the end, so no test saw it.

| Option | Verdict |
| --- | --- |
| Count a reply as taken once its content is acknowledged (argued) | A client that needs the last event, and loses it, raises and leaves a row |
| Send the framing only after the content is acknowledged, as with a [trailer](keep-alives.md#delivery) (argued) | The same if the worker dies between the two, and every stream waits a round trip or a delayed acknowledgement |
| **End a stream with one segment of 1,024 bytes**, after the two single bytes | Whoever has the content's last byte has all that follows. The verdict still rests on every byte |

The size is fixed, so the sender needs to know nothing of dialects. A flight that the window cuts short never ends inside that tail. Under TLS a record
is what comes whole, so the last record is made a full one and the single bytes stay last.

Below are the replies never acknowledged, of 500 of 1 to 140 KB, with an MTU of 65,536 and then of 1,500. The layouts took turns on a busy machine.
The first three clients stop 300 bytes before the end.

| The last segments | Reads 64 KB, new or used connection | Reads 8 KB, new | Reads no byte more than it needs, used | Reads all and resets, used |
| --- | --- | --- | --- | --- |
| 1, 1, 1, as it was | 309 to 496 | 289, 468 | 499, 464 | 20, 113 |
| **1, 1, 1,024** | 0 | 4, 0 | 368, 277 | 40, 108 |
| 1, 1,024 | 0 | 4, 0 | 357, 210 | 233, 23 |
| 1, 1, 1, 1,024 | 0 | 3, 0 | 399, 424 | 203, 251 |
| 1,024 | 0 | 6, 0 | 124, 197 | 49, 69 |
| 100, 100, 1, 1,024 | 0 | 3, 0 | 407, 462 | 20, 30 |
| 600, 600, 1, 1,024 | 0 | 1, 0 | 459, 375 | 406, 351 |

We hoped that two equal segments would lower the client's estimate of a full one, and so force an acknowledgement. No layout does that reliably, so we kept the one
nearest to the old. What is left is a client that closes with bytes unread in its kernel, which sends a reset and no acknowledgement. That is the
same on the wire as a reset just before the tail came. The call is unconfirmed until a quote, replay or ack settles it.

## No room

A client that stops reading a large reply is not silent: it acknowledges what it has and offers no more room. Nothing is
in flight, and the worker [still has the end of the reply](lost-workers-sockets.md). It waits 3 s, and resets the
connection. The client then cannot have the reply, so the call is cut off and not in doubt.

Our first guess was to treat this as silence. With 2% of calls never read, 16 of 19 checkpoints were refused.

## Silence

The worker's kernel probes a quiet connection every second, which is the shortest interval that Linux offers.

| Measured | |
| --- | --- |
| From vanishing to an unanswered probe, 300 clients | 0.01 s at least, 0.47 s at the median, 1.02 s at most |
| A live client seen with a probe outstanding | 311 of 202,958 looks. In a second run, the spans that were examined lasted 7 to 8 ms |

So one unanswered probe proves nothing, and the worker waits 1.3 s for an answer to that one or the next. And silence in
the middle of a pause means nothing, since a snapshot may freeze the sandbox. Only the reopening counts.
A probe that has only just left [no longer holds a reply back](commit-tail.md#what-we-had-wrong).

## The last second before a reopening

A client that vanished after it answered its latest probe looks present. Its reply is sent, and nothing comes back. That
is also what the worker sees if the reply arrived and the client vanished a moment later, or only the acknowledgement
was lost.

| Option | For | Against |
| --- | --- | --- |
| Call it abandoned | No checkpoint is refused. | A guess. If the agent did get the reply, the checkpoint lacks a held call whose client stayed. |
| **Call it in doubt** | Never wrong. | The commit waits 3 s for the socket and up to 2 s for evidence, and is then refused. |
| Wait for a fresh probe before each release (argued) | Shrinks the window to a round trip. | Up to 1 s more on every pause, and the window remains. |
| Send a byte that is not the reply, and wait for its acknowledgement (argued) | The same, for 43 ms at most. | A 1xx answer upsets some clients, and the window remains. |

We chose doubt. Every other option still needs it for whatever window is left. For a time such a held call was simply abandoned, which
[dropped replies that agents had read](bugs/held-reply-with-a-lost-acknowledgement-is-dropped.md). It is now in doubt again, but is named as unconfirmed and refuses nothing.

It costs little if the trainer watches `/v1/status`. In `rollbook drill run vanish-late`, half of the waiting clients
vanish just before each of four commits. With SQLite, 92 calls were in doubt, for 1.5 s at the median and 2.5 s at most.
With etcd, 119 were, for 1.2 s and 1.4 s. Retries and the trainer's word settled them in time for seven of
the eight commits. The other was refused, and the next try committed. A trainer that does not watch is refused, and told
which rollouts, unless it prepared with `on_doubt=cancel`. In `vanish-early` they vanish 3.5 s before the commit: no
call was in doubt, and no checkpoint was refused.

## Leaving at the release

In one run of `leave-at-release`, 389 held clients left during 16 commits. 336 had no reply, 62 of them leaving within
1 ms of another client's reply, and none is in a checkpoint. 53 had the whole reply unread in their kernels: 47 are in
the checkpoint, and the other 6 were not acknowledged before the reset. No server can do better than the kernel's word
without help from the client.

## Behind a proxy

Each of these facts then describes the proxy. [docs/operations/proxies.md](../docs/operations/proxies.md) has the outcomes.

## Behind a proxy, case by case

| A held call's client | Direct | With an example configuration | With a proxy that hides disconnects |
| --- | --- | --- | --- |
| retries, or is cancelled or abandoned by the trainer | Left out | Left out | Left out |
| closes or resets before the reopening | Left out | Left out | **In the checkpoint** |
| closes while the reply is on its way | Left out, unless its kernel took it all | **In the checkpoint** | **In the checkpoint** |
| vanished over 3 s before the reopening | Left out | Left out | **In the checkpoint** |
| vanished more recently | Left out | **In the checkpoint** | **In the checkpoint** |
| never reads a large reply | Left out | **In the checkpoint**, if the proxy's buffers hold the reply | The same |
| is frozen for over 3 s, and back by the reopening | Gets its reply | Left out, and must retry | **In the checkpoint**, and must retry to get its reply |

## What each of a proxy's settings prevents

| Purpose | nginx | HAProxy | Otherwise |
| --- | --- | --- | --- |
| Pass on disconnects | `proxy_ignore_client_abort off` (the default) | `option abortonclose` | Calls of clients that left run to the end, and are `delivered`. |
| Acknowledge before closing | Nothing | `option http-server-close` | Some replies that clients took are `abandoned`, until quoted or acked. |
| Notice vanished clients | `so_keepalive=1:1:2` | `option clitcpka` and its three values | The same as hiding disconnects, for those clients. |
| Wait long enough | `proxy_read_timeout 1h` | `timeout server 1h`, `timeout client 1h` | nginx gives up after 60 s, and the generation is lost. |
| Never repeat a request | No `non_idempotent` | `retry-on conn-failure` | The repeat is unmarked, so it can be a second call beside the first. |
| Leave a frozen host | `auth_request` to `/readyz` | `option httpchk`, `on-marked-down shutdown-sessions` | Calls wait there for up to an hour. |
| Take long histories | `client_max_body_size 64m` | Nothing | nginx answers 413 above 1 MB. |
