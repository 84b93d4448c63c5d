# A resume that fell back took a replaced job's checkpoint

**Found by** the project, which had listed it as left open. An outside tester, a model, showed it.

**How it showed.** The successor's only checkpoint was dropped. The next job took one that the replaced job had saved late, which the run had never come through.

**Cause.** Whatever lay between two places counted as an ancestor.

**Fix.** Each checkpoint stores its way, and the archive [stores where its run stands](../where-a-run-stands.md).

**Test.** `tests/archives/test_lineage.py`: `test_a_resume_that_falls_back_takes_no_late_checkpoint_of_a_replaced_job`.
