# A reply that was drawn again renews no tries

**Found by** a model reading the code.

**How it showed.** In a test, a reply was aborted at 10 tokens and drawn again, because the server failed one question. Scattered failures then ended it with a 503, though it grew between each two.

**Cause.** Growth [renews the tries and the patience](updates-add-up-against-a-long-reply.md), but was measured against the reply that had been thrown away.

**Fix.** It is measured from the new reply, for the first three such draws. After that a call that never ends would otherwise be kept for ever.

**Cost.** None.

**Test.** `tests/engines/test_hard_continuations.py`, `test_a_redrawn_reply_that_is_still_shorter_outlasts_failures`.
