# `resume` takes an older checkpoint than the archive's

**Found by** a model testing the operator's tools from outside.

**How it showed.** Step-3 was saved, and then deleted from the cluster. A resume gave step-2, in silence.

**Cause.** The archive was chosen only if it was later than the last commit, which was step-3 itself.

**Fix.** The archive's newest is a candidate beside the cluster's own, under the one rule for a timeline's restore point.

**Test.** `tests/archives/test_newest.py`, the cases with a deletion.
