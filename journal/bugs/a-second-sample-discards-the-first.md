# A restored agent that draws a second sample is refused its first

**Found by** a model reviewing restores. It was listed as an assumption.

**How it showed.** The agent's snapshot had an unconfirmed reply. It sent that request again for another sample, went on from the first, and got 410.

**Cause.** The repeat was taken to show that the agent lacked the reply.

**Fix.** A request that goes on from such a reply is served as `unresolved`. The reply stays out of every list and sample. Its mark is let through in later lives too, which a tester found missing.

**Cost.** An old agent that has that reply, and whose key is still served, is served too.

**Test.** `tests/core/test_lookalikes.py`, `test_an_unconfirmed_reply_whose_request_was_repeated_is_neither_refused_nor_linked_to`.
