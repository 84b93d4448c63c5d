# A repair, or a resume, moved a run to the wrong checkpoint

**Found by** a model testing archives from outside.

**How it showed.** In three ways, each of which made the next job resume the wrong one, or a prune drop the right one. Repairing a checkpoint that was only loaded made it the newest. One that was loaded and resumed stayed the oldest. A branch's requeued job resumed `from` its parent, and so gave up all its own.

**Cause.** Any request to save cleared `guest`, a resume did not, and a resume from another archive counted as a deliberate restore.

**Fix.** No request to save clears `guest`. At first only repairs left it, but a repair's repeat finds nothing to repair. The save that follows a resume clears it. A resume from another archive leaves a mark only if that moves the run forward.

**Test.** `tests/archives/test_newest.py`, `test_repairing_a_checkpoint_that_was_only_loaded_leaves_it_the_oldest` and the next two.
