# A reply is held for over 30 s in a roll (not reproduced)

**Found by** a drill of 4,000 rollouts on a machine that could not carry them ([the run](../rolling-client.md)).

**How it showed.** 26 replies were held for over 30 s, counted from when the hold was sent. Counted from its answer, the longest was 28.8 s. It was suspected
that a wait for a leader and a wait for a hold add up.

**Cause.** None was found. The lapse at 28 s and the 503 at 29.5 s are both counted from when the reply was ready, on the worker's own clock. In the simulator,
a held rollout's shard answered nobody for 2, 5, 8 or 11 s from that moment, and the reply went at 28.1 s each time. With 13 s it got its 503 by then. A worker
that gets no CPU runs those timers late, and the starved run was not repeated.

**Fix.** None.

**Cost.** None.

**Test.** `tests/sim/test_rolling.py`, `a_reply_waits_for_a_leader_and_then_for_a_hold`. It passed from the start.
