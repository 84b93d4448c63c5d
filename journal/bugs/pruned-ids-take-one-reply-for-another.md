# A pruned prompt of ids is taken to have a reply that only ends like another

**Found by** a model testing the core from outside.

**How it showed.** A loop of token ids that prunes old results trained on a reply that its restored agent never read. The replies were tool calls, which share their last tokens.

**Cause.** The fix for changed histories knew a reply by its last 12 ids, and tried the latest call first.

**Fix.** A call's mark also has a digest of its whole reply. Among replies that end alike, the one that the prompt has whole wins, and among equal ones the one whose predecessors it has too. That digest has since [become a sketch](ids-with-no-reasoning-train-an-unread-reply.md).

**Cost.** 8 bytes for each call of token ids.

**Test.** `tests/core/test_quotes.py`, `test_ids_from_which_results_were_pruned_go_on_from_the_last_reply_that_they_have`.
