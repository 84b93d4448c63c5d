# A trainer's pin released a copy that its branch had saved beside it

**Found by** an outside tester, a model, who tried to break [the stored head](../where-a-run-stands.md) before its release.

**How it showed.** The branch had the same prefix and an archive of its own. Its result left the parent's archive with no count set.

**Cause.** A checkpoint that shared a past with the run passed for the run's own.

**Fix.** A pin releases only what led to where the run stands, or what a cluster committed that has had the run in that archive.

**Test.** `tests/archives/test_lineage.py`: `test_a_pin_lets_no_other_run_s_checkpoint_go`.
