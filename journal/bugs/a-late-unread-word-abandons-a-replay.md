# A first try's late word abandons a replay that was read

**Found by** the simulator, at seed 2742 of `68bdc9ff`. It is **open.**

**How it showed.** A client left its first try unread, and its word of that was delayed for 2 s. Its retry was replayed and read, but no receipt for that came. The call ended as `abandoned`.

**Cause.** That word names a call, and not one of its sends. With no receipt for the replay, the worker takes the word for the replay's. The call stays unconfirmed, so a receipt, a quote or an ack still delivers it.

**What would end it.** The word would have to name its send, which changes what clients say. Until then the oracle counts this one case as `anothers_unread`, and fails on any other.

**Test.** `tests/sim/test_receipts.py`: `test_a_replay_whose_receipt_is_lost_is_not_abandoned_for_a_first_trys_late_word`, an expected failure.
