# An old ack drops the calls that follow a load

**Found by** a model testing the rule for agents that outlive a restore.

**How it showed.** After a load, a harness that edited one reply lost every later call, if the rollout had an earlier ack and ended with no `last_call`.

**Cause.** The latest ack was taken for the end of the rewarded line, however old.

**Fix.** An ack of a call that came from the archive says nothing against later calls, and nor does one of a thread that began after the load. The first fix missed that case.

**Cost.** None.

**Test.** `tests/core/test_survivors.py`, `test_an_old_ack_or_a_side_calls_says_nothing_against_what_follows`.
