# A stream that was read to its `finish_reason` is reported unread

**Found by** an outside tester, a model.

**How it showed.** Under the HTTP client, a stream of 600 tokens with token ids was abandoned, and `"latest"` was refused.

**Cause.** The client looked for the event that ends the reply only in the last 2,048 bytes, and token ids follow it.

**Fix.** It searches the whole stream, and knows `/generate`'s form too.

**Test.** `agent/test_exact_delivery.py`, `test_a_stream_is_delivered_if_the_agent_reads_as_far_as_why_it_ended`.
