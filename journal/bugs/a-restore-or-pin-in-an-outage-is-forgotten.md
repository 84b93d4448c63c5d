# A restore, a pin or a release in an outage never reached the archive

**Found by** an outside tester, a model.

**How it showed.** Each was answered as usual. The next job then resumed what had been given up, or a prune removed the pinned checkpoint. A lost release left checkpoints behind, which probably explains an archive that once kept six and not four.

**Cause.** A failure or a wait of 5 s was passed over, since the next save would make up for it. There may be no next save. Nor did a release by itself wake the thinning.

**Fix.** The cluster's own archive is told first, on any host that can, and its failure is the request's. If it goes away just after the restore, the answer is 503 until a repeat has told it. So no job can begin before it has reached its archive either.
An archive that only requests have saved to may be gone for good, so it stops nothing, and is told in the background.

**Test.** `tests/archives/test_model.py`, and `tests/archives/test_lineage.py`: `test_a_restore_that_the_archive_has_missed_is_not_confirmed_until_a_repeat_tells_it`, `test_a_job_cannot_begin_before_it_has_reached_its_archive` and `test_a_release_that_the_archive_has_missed_fails_and_one_that_it_has_wakes_the_thinning`.
