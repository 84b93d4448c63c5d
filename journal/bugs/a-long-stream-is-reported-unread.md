# A stream that was read to its `finish_reason` is reported unread

**Found by** an outside tester, a model.

**How it showed.** Under the HTTP client, a stream of 600 tokens with token ids was abandoned, and `"latest"` was refused.

**Cause.** The client looked for the event that ends the reply only in the last 2,048 bytes, and token ids follow it.

**Fix.** It searches the whole stream, and knows `/generate`'s form too.

Under `exec`, the same happened if the agent's read ended just behind that event, since `[DONE]` then lay unread in its socket. The relay now allows for that rest, and [learns how much was unread](a-reply-that-was-read-and-reset-is-unconfirmed.md) if the agent resets.
We first held the rest back until the agent had read that far. Waiting for the kernel's acknowledgement added 46 ms to each such call. Comparing the sockets' byte counts still took a stream of 194 KB from 16 ms to 20.

**Tests.** `agent/test_exec.py`, `test_a_stream_is_read_though_its_agent_stops_exactly_at_its_finish_reason`; `agent/test_exact_delivery.py`, `test_a_stream_is_delivered_if_the_agent_reads_as_far_as_why_it_ended`.
