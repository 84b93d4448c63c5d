# Weight updates add up against a long reply

**Found by** a model testing clients from outside.

**How it showed.** A reply that spanned several updates got a 503, though each was shorter than `update_patience_s`.

**Cause.** Every wait counted, less only the time spent generating.

**Fix.** That count, and the count of failed tries, start again whenever the reply is longer than it has yet been. Between two aborts in a row, only the time spent generating comes off the waits.

**Cost.** None.

**What failed.** Renewing the patience at every growth kept a call for hours on a server that aborted each request after a few tokens.

**Test.** `tests/engines/test_continuation.py`, `test_each_update_has_the_whole_patience_if_the_reply_has_grown`.
