# One fast clock costs the last save

**Found by** an outside tester, a model. With one host's clock 40 s ahead, `Runner` waited for a busy sandbox past the notice's end.

**Cause** The time left was one host's date less another's, which gave 0. For a notice of no length, no snapshot was ever overdue.

**Fix** A worker that has had the signal counts down by its own clock. Any other goes by the date, and tells a job no more than `notice_s`. A notice that has run out makes every snapshot overdue.

**Tests** `tests/core/test_notice.py`, `test_a_worker_that_has_the_signal_counts_down_by_its_own_clock`, and `tests/trainers/test_last_moments.py`, `test_snapshots_get_a_third_of_the_clusters_notice`.
