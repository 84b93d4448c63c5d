# An evaluation's save took over an archive of release 0.4.0

**Found by** an outside tester, a model, who tried to break [the stored head](../where-a-run-stands.md) before its release.

**How it showed.** It restored an old step and saved its result. The trainer then resumed that step, and a prune dropped the later ones.

**Cause.** That release did not store whether a cluster with the setting had the run, and unknown matched anybody.

**Fix.** Unknown matches nobody, unless the journal shows that a save by request began the archive. So a job with no setting may get `run_moved` in an old archive, and then needs the setting or a new archive.

**Test.** `tests/archives/test_upgrade.py`: `test_an_evaluation_takes_no_trainer_s_archive`.
