# One request with a second new key masks the agent that went on

**Found by** a model reading the rules, and shown from outside.

**How it showed.** After a restore, an agent called once and died, and another was started with a fresh key. The second one's replies were masked after its last ack, or before a short reply that the next snapshot had.

**Cause.** Any second key of a life was taken for a possible copy. The ledger did not keep when a key had last called.

**Fix.** It does now. A key that has not called since a reply was asked for is no copy of the agent that has that reply.
If both keys were sent the last reply, or no reply is named at all, nothing says which earned the reward, and neither's other threads count.

**Test.** `tests/core/test_verdicts.py`, both of `test_a_key_that_fell_silent_...`.
