# A rollout that ended during its release lost its transcript

**Found by** an outside tester, a model, by reading.

**How it showed.** The release waited for a frozen worker. A rollout that was finished meanwhile was deleted, and no host had its transcript.

**Cause.** It was passed over as live when transcripts were written, and judged again at the deletion.

**Fix.** A rollout that the first step finds live is answered `rollout_live`, whatever it has done since.

**Test.** `archives/test_released.py`, `test_a_rollout_that_ends_in_the_middle_of_a_release_stays_or_has_its_transcript`.
