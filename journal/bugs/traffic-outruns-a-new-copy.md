# A new copy might never catch up under traffic

**Found by** the simulator.

**How it showed.** A rebuilt copy gained 17.6 KB a second on a log that grew by 15.5. With a little more traffic it never arrived.

**Cause.** A learner got one piece of the file in each round trip, however much the log had grown meanwhile. A voter's messages are larger.

**Fix.** A learner's message has at least twice what the log gained since its last one, up to the largest that a voter gets.

**Cost.** None. A link that the traffic alone fills still leaves a learner nothing.

**Test.** `tests/sim/test_space_scripts.py`, `a_new_copy_catches_up_under_any_traffic_that_the_others_keep_up_with`.
