# The next cluster resumes a checkpoint that was given up

**Found by** a model testing the operator's tools from outside.

**How it showed.** After a restore of step-1, a new cluster resumed step-2, and `prune --keep 1` removed step-1. A fresh start was forgotten likewise.

**Cause.** A restore wrote nothing to the archive.

**Fix.** [It leaves a mark there](../which-checkpoint-is-newest.md) before its answer, and the next save makes up for one that failed. A restored checkpoint that was pruned is saved again. An earlier release's restore is marked after the upgrade.

**Cost.** A listing and an empty file for each restore, and a save in the background that usually finds nothing to write.

**Test.** `tests/archives/test_newest.py`, the first two.
