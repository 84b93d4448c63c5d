# `keep_last` deletes the checkpoint that a resume would take

**Found by** a model testing the operator's tools from outside.

**How it showed.** After a restore of step-1 and a checkpoint named debug, `keep_last(1, prefix="step-")` deleted step-1.

**Cause.** It looked for the restore point among all names, and a resume among those with the prefix.

**Fix.** It spares both. A prune has no prefix, so it spares a restored checkpoint for as long as it keeps one that the restore gave up.

**Test.** `tests/archives/test_newest.py`, of a resume with a prefix.
