# A retry with no key is replayed a parallel sample's reply

**Found by** a model reviewing the rules for retries. It was listed as an assumption.

**How it showed.** In best-of-8 with a stock SDK, and a fault in 1% of tries, 32 of 16,000 samples were another sample's reply.

**Cause.** A retry whose own try was lost or still hidden was replayed whichever equal reply had been delivered last.

**Fix.** A delivered reply is not replayed to such a retry if an equal call was open beside it. [Safe answers](../safe-answers.md) has the other options.

**Cost.** A parallel sample that times out just as its reply comes is drawn again, and the unread reply stays a masked row. In that traffic such rows went from 9 to 21.

**Test.** `tests/core/test_repeats.py`, `test_a_retry_is_replayed_no_reply_of_samples_that_were_drawn_at_once`.
