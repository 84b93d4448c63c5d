# Keep-alive events

## The problem

A reply is sent only once it is recorded, so a connection is silent for the whole generation, and for a hold on top.
Node's `fetch`, Anthropic's Node SDK and Codex give up after 300 s of silence. But the first byte fixes the status at
200, and no official SDK retries a stream that fails after that.

## When, and what

| Option | Against it (argued) |
| --- | --- |
| Headers at once | Every 503 and every engine's 400 becomes an error that the SDKs do not retry. |
| SSE comments | Codex times the gaps between events, and comments are not events. |
| Spaces before an unstreamed body | A failure would be a 200 with an error in it, which the SDKs return as an empty success. |
| Real events, from 30 s on, in streams only | An unstreamed call still dies at 300 s on Node. |

We chose the last. Admission is decided within 29.5 s, so a pause alone never costs a call its status, and by then the
call has its id. That matters: OpenAI's Python SDK raises if the first event is not `response.created`, or if the id
changes afterwards. A chat keep-alive has an empty delta, as that SDK concatenates repeated strings.

A failure must be an event with a top-level `error` key, for that is all that OpenAI's SDKs raise on, and the
documented `error` event of Responses has none. We send the documented fields and the key, and then `response.failed`,
which is the one that Codex reads. All of this was read in the clients' source.

## Delivery

The length is unknown when the headers go, so the stream needs another ending.

| Option | Against it |
| --- | --- |
| End it by closing | A worker's death looks like a clean end, and plain iterators take that for success. |
| Chunks, with the trailer in the reply's write | A client that stops at the last event may close with the trailer unread. Its kernel then sends a reset in place of a delayed acknowledgement, and a reply that it read counts as cut off. |
| Chunks, with the trailer sent once the reply is acknowledged | A client that reads to the end waits for one delayed acknowledgement, and the connection is not reused. |

We chose the last: some 40 ms is nothing after 30 s. The verdict rests on the reply's own bytes, as for any call. The
drill's client had to learn that such a reply is whole at its last event.

The kernel sends no keep-alive probes while data is unacknowledged, so an event sent to a vanished client would have
hidden its silence. An unacknowledged event therefore counts as an unanswered probe, and no other is sent behind it. None is sent to a client that is
already silent, and one that froze as an event left [has until the kernel's next try](bugs/thawed-stream-loses-its-held-reply.md).

## Measured

Node 20 with OpenAI's and Anthropic's SDKs, retries off, against a one-host cluster and the stub. One run each.

| Call | Result |
| --- | --- |
| Streamed, a 610 s generation, in each dialect | The SDK assembled the reply, and the call was `delivered`. |
| Streamed, an engine's 400 after 35 s, in each dialect | The SDK raised `APIError` with the engine's message, and the call was `abandoned`. |
| Not streamed, a 610 s generation, in Chat Completions | The SDK timed out at 301 s, and the call was `abandoned`. |

With the trailer moved into the reply's write, a client that reads a byte at a time and leaves at the last event was
judged cut off in all three dialects. Without counting unacknowledged events, a vanished client was not seen as
silent. `tests/front/test_keep_alive.py` holds both.

## Who gets which keep-alive

Keep-alive events carry nothing of the reply, and go on through a pause, except while the client's network is frozen. An HTTP/1.0 client gets none.
The Python SDKs state their read timeout, in `x-stainless-read-timeout`, so their first event waits until 15 s before that ends. So does that of Anthropic's Node SDK, and of OpenAI's if the request has its own `timeout`, up to 285 s.
Until then they still retry a call that fails or loses its connection.
A connection that has had `102 Processing` is closed after the reply.

## When the first event is sent

A stream that has been silent for 30 s gets its headers and a keep-alive event, and another every 30 s. After that, an error comes as an event, on which the official SDKs raise and do not retry.
So if an SDK states its timeout, as the Python ones do, its first event waits until 15 s before that ends.
Node's `fetch` gives up after 300 s of silence, so its unstreamed calls get `102 Processing` from 270 s on, which a proxy must pass on.
