# A new leader cannot date a reply that was recorded before its hold

**Found by** a model reading `protocol/keepers/hold_clock.py`, and then shown in the simulator. It has not been run on real processes.

**How it showed.** A reply was recorded in a pause, and its sandbox stayed frozen until a roll held its rollout. 20 s into that hold, its worker and its shard's leader were lost.
The retry had its reply 54 s into the hold. With the reply recorded in the hold, it came within 30 s. No single try waits for more than 30 s, and nothing is lost.

**Cause.** A copy dates a hold's wait by the first row or claim that it reads in that hold. This reply has neither, and the two processes that knew are gone.

**Fix.** A copy goes by its book, and not by kinds of fact. A hold keeps a reply whenever a stored call of its rollout has a claim and no permission to send.
That also covers a copy that begins at a snapshot taken in the hold.

**Cost.** Each copy looks through a rollout's calls for each entry that changes it in a hold.

**Test.** `tests/sim/test_held_replies.py`, `a_reply_is_recorded_in_a_pause_and_then_held`.
