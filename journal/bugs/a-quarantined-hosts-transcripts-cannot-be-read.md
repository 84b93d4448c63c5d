# A quarantined host's transcripts could not be read

**Found by** an outside tester, a model.

**How it showed.** They got 424 for as long as the quarantine lasted, and so did every export.

**Cause.** Only workers in the roster were asked.

**Fix.** A quarantined worker is asked too, and gets 10 s.

**Test.** `tests/archives/test_released.py`: `test_a_quarantined_host_s_transcripts_can_be_read`.
