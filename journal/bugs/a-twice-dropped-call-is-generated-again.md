# A call is generated again if its retry is dropped as it arrives

**Found by** the simulator.

**How it showed.** A snapshot dropped a call, its retry was dropped as it arrived, and the third try reached the shard before word of that. It generated afresh.

**Cause.** The shard had given the generation to the second try, whose worker had never heard of it.

**Fix.** The shard names the second try to the third, and also the call that the second was to adopt. The third asks for each in turn. A worker still gives a generation to one call only.

**Test.** `tests/sim/test_adoption.py`, `the_next_try_comes_before_the_shard_hears_of_that`.
