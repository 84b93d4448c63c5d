# A hold lapsed late on a slow shard

**Found by** [an outside check](../independent-check.md#an-overloaded-record-which-failed), a model's, on overloaded cores. Two holds of 5 s let their replies go after 7 and 8 s.

**Cause.** Three of the shard's rounds came in turn: the question about the hold that was still under way, the lapse, and the permission. The worker heard no wake-up while it waited for an answer.
In the simulator, with keepers at all that they can carry, eight replies left after 6.1 to 7.4 s.

**Fix.** The worker asks beside its wait. The lapse leaves on time, and the permission follows the leader's wake-up. Those replies then left after 5.6 to 6.1 s.

**Left.** With three times that load they left after up to 11 s, and with syncs of a second after up to 7.9 s. A hold could lapse early by the time that its shard takes, but that time is promised to the snapshot.

**Test.** `sim/test_strained_chores.py`, `test_a_hold_lapses_in_time_on_keepers_that_have_no_cpu_to_spare`.
