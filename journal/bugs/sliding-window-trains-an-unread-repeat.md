# A sliding window trains on an unread reply that repeats the one before

**Found by** a model testing the core from outside.

**How it showed.** An agent that keeps its last three turns said `pytest` twice, and never read the second. After a restore both were trained on.

**Cause.** Equal replies were told apart by a digest of all earlier replies, which never matches once a window slides. The latest call then won.

**Fix.** A gist also has a digest of the replies back to the last that differs. If the whole window is one repeated reply, the two agents send the same request, and nothing can tell them apart.

**Cost.** 8 bytes for each call, and one more short hash for each assistant turn that is read.

**Test.** `tests/core/test_quotes.py`, `test_so_it_is_if_it_repeats_the_reply_before_it_in_a_sliding_window`.
