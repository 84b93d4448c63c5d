# An evaluation's save replaced the trainer

**Found by** an outside tester, a model.

**How it showed.** A cluster with no `archive` setting resumed from the trainer's archive and saved its result there. The trainer got `run_moved`, and the next job resumed the result.

**Cause.** The resume took a turn in an archive that it only read, and any later save counted in that turn.

**Fix.** The archive [stores where its run stands](../where-a-run-stands.md), with the setting of the cluster that has it. A cluster with another setting leaves only a copy, and one with none is told so.

**Test.** `tests/archives/test_lineage.py`: `test_an_evaluation_s_save_replaces_no_trainer_and_says_so`.
