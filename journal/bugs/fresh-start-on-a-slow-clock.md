# A fresh start on a slow clock was older than what it gave up

**Found by** a model reading the code.

**How it showed.** A new cluster started afresh and committed. The next resume took the earlier cluster's checkpoint, whose date was later.

**Cause.** Only a load moved a cluster's dates past the archive's.

**Fix.** A fresh start does too, as far as it can read them in 5 s.

**Test.** `tests/archives/test_newest.py`, `test_a_fresh_start_comes_after_what_a_faster_clock_has_dated`.
