# A receipt from after a checkpoint changes what its restore keeps

**Found by** a test that compares simulated ledgers with their archives.

**How it showed.** A call stayed `superseded` for good after a restore in the same cluster, and not after a load.

**Cause.** The restore looked at a rival's receipt whatever its date.

**Fix.** It looks only at the checkpoint's.

**Cost.** None.

**Test.** `tests/archives/test_simulated_ledgers.py`, at seed 33.
