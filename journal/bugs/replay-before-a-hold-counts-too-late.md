# A rolling checkpoint leaves out a reply that was replayed just before its hold

**Found by** the simulator, in 2 of about 13,000 seeds that leaned toward restores and rolls.

**How it showed.** A restored agent was replayed a reply that had been left behind. The hold waited for that send, and the agent read it before its
snapshot. The checkpoint's samples still had it as `left_behind`.

**Cause.** A cut postpones all evidence that came since the hold was noted. But a hold is noted first, and answered only once the sends have ended.

**Fix.** A send that is taken counts for the open checkpoint, for its call and that call's ancestors, whatever the hold has noted.

**Cost.** None.

**Test.** `tests/core/test_verdicts.py`, `test_a_replay_that_the_hold_waited_for_counts_in_its_checkpoint`.
