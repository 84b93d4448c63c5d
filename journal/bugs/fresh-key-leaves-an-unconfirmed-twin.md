# A fresh key leaves an unconfirmed twin, and the next link is ambiguous

**Found by** a model testing the core from outside.

**How it showed.** A restored agent that had lost its key repeated the request of an unconfirmed call, and got an equal reply. Its next link was `ambiguous`.

**Cause.** Another key is another sample, so the unconfirmed call stays.

**Fix.** None is possible. An agent that has the unconfirmed reply, draws a second sample, gets an equal one and goes on from the first sends the same requests, and has the other parent.

**Cost.** The sample splits there.

**Test.** `tests/core/test_restored_agents.py`, `test_a_fresh_key_that_gets_the_unconfirmed_reply_again_is_the_next_calls_parent`, which is expected to fail.
