# The first drain of a lost rack's host never ends

**Found by** a model testing replication and storage from outside.

**How it showed.** `host drain` waited "for a running host with room", so a loop never reached the rack's other host.

**Cause.** The dead rack still counted, so no spare fitted, and a learner was dropped only for a spare.

**Fix.** A silent learner that is draining is dropped anyway. The status and `host` name the hosts that could take a missing copy, and why each does not.

**Test.** `tests/sim/test_blocked_moves.py`, of a lost rack.
