# A body that was read in part gets a receipt

**Found by** a model testing the Python clients from outside.

**How it showed.** An agent read 16 bytes of a plain reply, and its cancelled rollout trained on it.

**Cause.** The read was noted before the body was handed over, in one piece.

**Fix.** The last byte is a piece of its own, and asking for that notes the read.

**Cost.** None.

**Test.** `tests/agent/test_failover.py`, `test_a_body_that_is_read_in_part_has_no_receipt`.
