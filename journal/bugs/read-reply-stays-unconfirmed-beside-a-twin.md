# A reply that was read stays unconfirmed beside an equal one

**Found by** one run, in which an old agent asked beside its restored copy. Its record is lost, so the cause is that of a case staged to match.

**How it showed.** An agent read a reply, reset its connection, and went on from that reply. The next checkpoint named the call as unconfirmed.

**Cause.** The old agent's equal request had been open at the same time, and got the very same reply. The quote fits both calls, so it proves neither.

**Still open, with no fix possible.** If the agent that reset never read its reply, and the other went on, the cluster gets the same requests. Making the call a row would then put an
unseen reply in the checkpoint. A receipt or an ack tells the two apart. The twin is a row, with the same tokens.

**Test.** `tests/core/test_lookalikes.py`, `test_a_quote_makes_a_row_of_the_one_of_two_equal_replies_that_was_read`, has both runs.
