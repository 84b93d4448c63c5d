# A job's new id left the killed job's sandboxes running

**Found by** an outside tester, a model, who tried to break [the stored head](../where-a-run-stands.md) before its release.

**How it showed.** After an upgrade, or once the directory had been emptied, a resume stopped none of them.

**Cause.** A job lists sandboxes by its id, which had been the same for all jobs at one path.

**Fix.** It also stops those of a job whose cluster it has taken, and of the 0.4.0 job whose folder it restores in place.

**Test.** `tests/trainers/test_in_sandbox.py`: `test_the_sandboxes_of_a_killed_job_with_another_id_are_stopped`.
