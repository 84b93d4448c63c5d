# A restore alone drops samples that had receipts

**Found by** a model checking a record of clients' requests.

**How it showed.** Of several replies to one request that all had receipts, all but one became `superseded` at a restore.

**Cause.** A restore forgets receipts. It kept the verdicts of the calls that had lost to one, and not of those that one had saved.

**Fix.** A call that its receipt kept beside its equals is superseded by none after the restore, until it is replayed. It can still be left behind.

**Cost.** None.

**What failed.** Keeping every call that had a receipt. A lone one must still give way if the restored agent quotes its rival.

**Test.** `tests/core/test_verdicts.py`, `test_samples_that_had_receipts_stay_though_a_restore_forgets_those`.
