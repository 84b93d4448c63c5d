# A new leader is sought through the rack that was just lost

**Found by** the simulator, in two seeds of 40,000.

**How it showed.** A call waited 3.1 s after a rack's loss, against the promised 3.

**Cause.** Its worker still had a detour to the new leader, through the lost rack, and gave that up only after a timeout.

**Fix.** A takeover ends any detour to the new leader through the old one's rack.

**Cost.** If the direct link is still cut, one request times out again.

**Test.** `tests/sim/test_rack_scripts.py`, `test_a_call_whose_leader_and_detour_are_in_the_lost_rack_waits_no_longer_than_others`.
