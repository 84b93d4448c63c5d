# How the drill knows what a client got

## The problem

The first promise is about clients that leave. A worker calls a reply delivered when the client's kernel has
acknowledged it, and a client can close a microsecond later without reading. A checker that sees only what the agent
read would report such a row as a phantom. A checker that excuses every client that left near a reply would miss the
bug that the system exists to prevent.

## Options

| option | verdict | basis |
| --- | --- | --- |
| An HTTP library, and a time margin around each departure | The margin is an excuse that grows with load. | argued |
| Read the socket, then close it | Bytes can be acknowledged between the two calls. | argued |
| Stop the kernel accepting data, read what is there, then close | Nothing is acknowledged unseen. Chosen. | measured |

For a FIN, `shutdown(SHUT_RDWR)` stops the kernel. For a reset, a socket filter that drops everything does, and the
same filter plays a machine that vanishes, with no privileges. `tests/drill/test_connection.py` reads the server's
unacknowledged byte count to confirm both. The price is a small HTTP client of our own, and Linux only.

So a row is excused only when that client's own socket held the whole reply. In a full-size checkpoint of 15,739 rows,
11 were of that kind, and the report counts them. A socket left open after a retry or a cancel acknowledges whatever it
is sent, so the excuse would cover a system that ignored both. A separate check closes that hole.

## Held, carried or queued

From outside, all three are a reply that comes after the reopening. Asking the cluster would be trusting it. Instead
each request tells the stub how long to take. A reply that comes sooner than that after the reopening was admitted
before the close, which bounds `carried` with no assumption. To say that an absent call must have been ready takes an
assumption about delay: one second, plus the worst delay seen nearby. Calls inside that margin are counted and not
judged: 8 in the checkpoint above, and 100 when the machine was overloaded and the pause was 2 s. Near a fault that
check is off.

Arrival times are the kernel's (`SO_TIMESTAMPNS`). A busy generator can read a reply that arrived before the close
after `prepare` has answered, which would look like a reply during the pause.

## Wrong guesses

- We took the kernel's stamp to be the data's. A FIN that follows unread data overwrites it, so a client that never
  reads needs another clock.
- The first full-size run never ended. In Python 3.11, `asyncio.wait_for` can swallow a cancellation, and one agent in
  4,000 played on after the order to stop. The generator uses `asyncio.timeout`.
- Reading every checkpoint with its replies took 35 s for 100,000 rows, and each checkpoint lists its predecessor's rows
  again. Replies are now compared in the listings of the ledger only.
