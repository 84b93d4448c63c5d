# A retry waits 4.8 s for a worker of the lost rack

**Found by** the outside check, as seed 2713.

**How it showed.** A rack froze just as one of its workers had written a reply. The agent asked again at another rack, with the same key, and got that reply after 4.8 s. The bound is 3 s.

**Cause.** A call has one permission to send at a time. The retry waits until the shard hears how the first send ended, or gives its worker up for its silence. The machine's load had no part in it.

**Fix.** None yet. Giving workers up sooner would fence healthy ones on a busy host. Two permissions at once would need a checkpoint to wait for both sends, and a call's record to hold both. Neither was tried.

**Test.** `tests/sim/test_rack_scripts.py`, `test_a_retry_of_a_call_that_the_lost_rack_was_sending_waits_no_longer_than_others`, which is expected to fail.
