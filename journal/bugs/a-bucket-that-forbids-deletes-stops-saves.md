# A bucket that forbade deletes stopped saves after two minutes

**Found by** an outside tester, a model.

**How it showed.** The first checkpoint was saved, and from 120 s later none was.

**Cause.** A save could not remove its marker. Once that had lapsed, the next save tried to, and failed with it.

**Fix.** A lapsed marker counts for nothing, whether or not it can be removed.

**Test.** `tests/archives/test_lineage.py`: `test_a_host_that_may_not_delete_still_saves_beside_a_lapsed_marker`.
