# One request waited twice

**Found by** an outside tester, a model, who saw 54 s in all.

**Cause.** The way to the model and the finished reply each had a limit of 29.5 s.

**Fix.** They share [one deadline](../one-wait.md#one-deadline-for-a-whole-call), and so does an error that waits for a pause. Only a reply that a checkpoint holds is not charged for the first wait.
A row whose turn comes because another gave up at that deadline does not begin its patience afresh.

**Test.** In `sim/test_strain.py`, `test_the_waits_before_and_after_the_model_share_one_deadline` and `test_a_held_reply_is_a_row_however_long_its_call_waited_for_the_model`.
