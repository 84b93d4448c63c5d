# A job never waited for an archive that its cluster was given later

**Found by** an outside tester, a model.

**How it showed.** By reading. Its folders would name checkpoints that a new cluster might lack, with no earlier save to fall back on.

**Cause.** `Runner` asked once whether there was an archive.

**Fix.** It asks at each save until there is one.

**Test.** `tests/trainers/test_new_cluster.py`: `test_a_job_waits_for_an_archive_that_its_cluster_is_given_later`.
