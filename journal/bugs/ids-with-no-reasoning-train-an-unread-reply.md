# A loop of ids that drops earlier reasoning trains on an unread reply

**Found by** a model testing the fix for replies that end alike.

**How it showed.** Its replies were tool calls with the same last 12 ids, and none was whole in a later prompt. After a restore, the unread one was trained on.

**Cause.** With no whole reply to go by, the latest that ends alike is taken for the one that the prompt has.

**Fix.** Open.

**Cost.** None.

**What failed.** Counting the endings in the prompt was rejected on paper: a loop that also drops old turns would lose replies that it had read.

**Test.** `tests/core/test_quotes.py`, `test_ids_with_no_reasoning_leave_behind_an_unread_reply_that_ends_like_the_others`, which is expected to fail.
