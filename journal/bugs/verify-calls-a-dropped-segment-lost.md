# Verifying calls damage a loss in a segment that is being dropped

**Found by** CI, in one run of the fault matrix.

**How it showed.** One copy's first segment was damaged, and `verify` said that no other copy had those bytes.

**Cause.** By reading, the other copies had just dropped that segment, and this one was about to. The run's files are gone, so that is not proved.

**Fix.** Before it names its first loss, an examination waits 2 s, and passes over a segment that has been dropped by then.

**Cost.** Verifying a copy with a real loss takes 2 s longer.

**Test.** `tests/storage/test_verifying_beside_compaction.py`.
