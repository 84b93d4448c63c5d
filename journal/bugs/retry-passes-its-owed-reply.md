# A restored agent's retry gets an old reply in place of the one that it is owed

**Found by** a drill that a model ran while testing delivery.

**How it showed.** A checkpoint had two equal calls with no key: one that the agent had, and one that was held. After the restore, the agent's try with count 1
timed out, and its retry with count 2 was replayed the reply that it already had.

**Cause.** The first try still had the claim on the owed reply, so that seemed to be provided for. The other, which a restored agent may not have read, came next.

**Fix.** A reply whose replay a lower count has claimed or taken comes before one that a restored agent merely may lack. The retry takes
over the claim, or waits if the reply is being sent.

**Cost.** If the claim was a parallel sample's with a lower count, that sample spends a retry. If that sample has taken the reply, and nothing yet shows that it read it, both get the same one, as they would with no restore.

**Test.** `tests/core/test_restored_agents.py`, `test_a_retry_gets_the_owed_reply_that_its_earlier_try_claimed`.
