# A second outage dropped a save that had reached the archive

**Found by** an outside tester, a model.

**How it showed.** In 5 runs of 14, a folder fell back past a save that the archive had.

**Cause.** The job kept an unconfirmed save only if the status no longer listed it as due. The archive could go away again before the cluster had noted it.

**Fix.** The status only chooses among the unconfirmed saves. The file keeps the last, the first that is still due, the last that is not, and the last confirmed one.

**Test.** `tests/trainers/test_new_cluster.py`: `test_a_second_outage_falls_back_on_a_save_that_reached_the_archive_late`.
