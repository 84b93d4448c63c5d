# A drain waited for transcripts in silence

**Found by** an outside tester, a model.

**How it showed.** The only other host was `low`. The drain never ended, and the status exited with 0.

**Cause.** No report of a drain's obstacles knew of transcripts.

**Fix.** The drain and the status say why it waits, and what ends the wait.

**Test.** `tests/archives/test_released.py`: `test_a_drain_that_cannot_hand_its_transcripts_over_says_why`.
