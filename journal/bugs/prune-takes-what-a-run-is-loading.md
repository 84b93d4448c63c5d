# A prune takes what a restored run is still loading

**Found by** a model testing the operator's tools from outside.

**How it showed.** A run went back to step-1, live rollouts first. `prune --keep 1` removed it, and the run's 60 finished rollouts were gone.

**Cause.** A load left no mark in the archive.

**Fix.** It leaves one before it answers, and removes it at its end. A prune looks for marks before and after it deletes a manifest, and puts that back if need be. A load that cannot leave one waits for everything.

**Cost.** A cluster that dies in a load keeps that checkpoint from prunes for a week, unless its mark is deleted. A read-only archive is always loaded whole.

**Test.** `tests/archives/test_newest.py`, of a prune.
