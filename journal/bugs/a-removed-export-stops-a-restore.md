# A removed export stopped a restore

**Found by** an outside tester, a model. The fix for [a run's only archive](a-runs-only-archive-misses-a-restore.md) brought it, and no release had it.

**How it showed.** With no `archive` setting, an operator saved one checkpoint to a folder and then moved that. `Runner.restore` of an earlier step waited 60 s and raised.

**Cause.** Any archive that the cluster had last saved to passed for the run's own.

**Fix.** A save counts only if the cluster had resumed or loaded from that archive before. So a job that never did can again lose a restore, if its archive is away until the cluster is lost. That is a known issue.

**Test.** `archives/test_lineage.py`, `test_an_export_that_is_gone_stops_no_restore`.
