# Streams are buffered, and a reply is sent all at once

## The problem

A reply that a client received must survive any one machine, and a checkpoint must know whether each reply was
received. Many agents ask for `"stream": true`. A token relayed as it is generated has reached the client before any
row exists, and a pause would find calls that are half delivered.

## Options

| Option | CPU for a 300-token reply | Against it |
| --- | --- | --- |
| Relay chunks as they come | 18 ms on aiohttp, 10 ms on a bare transport (measured in a prototype) | The client has text that is not durable. |
| Relay, but keep back the last event | the same (argued) | Clients act on partial replies. A failure after the 200 cannot be retried: no official SDK retries a broken stream, and most take one that ends early for a success (run against a mock). |
| Record, then send every event at once | 0.02 ms to render the events (measured on this code), and one write | No early tokens, and a silent connection until the end. |

We buffer. Nobody watches a rollout's tokens arrive. It also lets us call the engine without streaming: by their
source, SGLang refuses `return_token_ids` on a stream, and neither engine streams routed experts.

The cost is silence. Node's `fetch` gives up after 300 s without a byte (run), hence [keep-alive events](keep-alives.md).

Two details come from running the SDKs. Node's keeps only the last piece of `reasoning_content`, so each field is
sent whole. A client that stops at `[DONE]` leaves a chunked trailer unread, and closing with unread bytes sends a
reset, so a stream that needed no keep-alive has a Content-Length like any other reply.

## Knowing that it arrived

A successful `send` proves nothing: it succeeds to a peer that has closed. We count acknowledged bytes.

- **An empty send queue (`SIOCOUTQ`) is not enough** (argued). It says nothing of bytes still in the event loop's
  buffer, and by the time we look the next reply on that connection may have filled it again. Instead a reply notes
  where it ends in the connection's byte stream, and compares that with `tcpi_bytes_acked`.
- **A FIN is not "cut off".** A client that has closed only its sending side goes on acknowledging, and one that has
  really gone answers with a reset. So only a dead socket, or bytes that the transport threw away, end the wait.
- **aiohttp closes its descriptor when the client does**, often right after a reply, which is just when we want the
  count. We hold a duplicate until the call is settled.
- **A reset must be immediate.** With `SO_LINGER` the kernel resets at the last close, and may retransmit until then
  (argued). Connecting the socket to `AF_UNSPEC` empties its queue at once. That also zeroes its counts, so the
  replies on a connection share one duplicate and keep its last reading.

`tests/front/test_client_socket.py` has each case on real sockets, on asyncio and on uvloop.

## Wrong guesses

We first wrote to the socket directly because we believed that uvloop keeps a small write until the loop's next turn.
A trial on uvloop 0.24 showed that it does not. The direct send stayed for another reason: a transport does not tell
its caller that a send failed, and "no byte left" is what makes a call plainly abandoned.

Aborting an asyncio 3.11 transport that has flushed and closed raises `AttributeError`. A test's clean-up hit this,
and the reset path had the same call.
