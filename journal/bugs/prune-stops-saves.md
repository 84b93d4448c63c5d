# A prune stops all saves, and a clean stop then loses the last checkpoint

**Found by** a model testing the operator's tools from outside.

**How it showed.** During a prune of 1,000 files on a slow bucket, the nodes got SIGTERM, waited 61 s, and stopped with the checkpoint unsaved. A killed prune did the same.

**Cause.** A save gave way to a prune's marker.

**Fix.** A save never waits. The lists of doomed files were already what kept it whole.

**Test.** `tests/archives/test_damage.py`, of a prune that gives way.
