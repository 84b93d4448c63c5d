# After 1,024 jobs, `Runner` freed no checkpoint

**Found by** an outside tester, a model.

**How it showed.** A cluster had had 1,024 job directories. The next job's checkpoints all stayed, and no count could remove them.

**Cause.** Tidying stopped at the refusal of a new retired range, before its pin and its deletions.

**Fix.** It warns that this job's rollouts leave tombstones, and goes on.

**Test.** `tests/trainers/test_shared_clusters.py`: `test_a_job_that_gets_no_retired_range_still_deletes_its_old_checkpoints`.
