# A new leader cannot date a reply that was recorded before its hold (open)

**Found by** a model reading `protocol/keepers/kept.py`, and then shown in the simulator. It has not been run on real processes.

**How it showed.** A reply was recorded in a pause, and its sandbox stayed frozen until a roll held its rollout. 20 s into that hold, its worker and its shard's leader were lost.
The retry had its reply 54 s into the hold. With the reply recorded in the hold, it came within 30 s. No single try waits for more than 30 s, and nothing is lost.

**Cause.** A copy dates a hold's wait by the first row or claim that it reads in that hold. This reply has neither, and the two processes that knew are gone.

**Not tried.** A copy could date the wait from the hold's start, if a claimed call already has its row then.

**Test.** `tests/sim/test_held_replies.py`, `test_a_holds_time_outlasts_a_host_if_its_reply_was_recorded_before_it`, which is expected to fail.
