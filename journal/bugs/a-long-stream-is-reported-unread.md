# A stream that was read to its `finish_reason` is reported unread

**Found by** an outside tester, a model.

**How it showed.** Under the HTTP client, a stream of 600 tokens with token ids was abandoned, and `"latest"` was refused.

**Cause.** The client looked for the event that ends the reply only in the last 2,048 bytes, and token ids follow it.

**Fix.** It searches the whole stream, and knows `/generate`'s form too.

Under `exec`, the same happened if the agent's read ended just behind that event, since `[DONE]` then lay unread in its socket. The relay now sends the rest of a stream over 4 KiB only once the agent has read that far.
Waiting for the kernel's acknowledgement added 46 ms to each such call, even with two single bytes at the end, so the relay compares the two sockets' byte counts instead.
With a stand-in for the worker on busy cores, the median call of 5 KB then took 8.0 ms against 7.9, and one of 194 KB took 20 or 21 against 16.

**Tests.** `agent/test_exec.py`, `test_a_stream_is_read_though_its_agent_stops_exactly_at_its_finish_reason`; `agent/test_exact_delivery.py`, `test_a_stream_is_delivered_if_the_agent_reads_as_far_as_why_it_ended`.
