# A host behind cut links costs a call over 3 s, after a way round was found

**Found by** the simulator's script for a host that three of four others cannot dial.

**How it showed.** One call waited 3.2 s for its shard, though its worker had found a working detour 3.1 s before. A `prepare` waited with it.

**Cause.** Until a keeper has said that it can reach the host, requests go by the first one in the list, whose link may be cut too. When such a request
timed out, it was counted against the checked detour that had replaced that guess, and the worker went back to the direct link.

**Fix.** A checked detour dates from its check, so an earlier request's failure leaves it alone.

**Cost.** None. A request that is sent during the check, one round trip, can still lose 2 s.

**Test.** `tests/sim/test_reach.py`, `test_a_failure_on_the_first_guess_leaves_the_checked_detour`.
