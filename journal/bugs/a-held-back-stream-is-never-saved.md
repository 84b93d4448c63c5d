# Behind a gateway that holds streams back, a reply is saved only once

**Found by** a model rerunning an outside test, whose engine streams nothing.

**How it showed.** After the first break there were no saves, and nothing was counted.

**Cause.** The rest was asked for as a stream, and a silent one was taken to be in a queue.

**Fix.** If a later request has got its token and the stream is still silent, the reply goes back to breaks. One that can take none is counted as `no_stream`.

**Test.** `tests/engines/test_side_requests.py`, `test_a_reply_is_saved_by_breaks_if_its_gateway_holds_streams_back`.
