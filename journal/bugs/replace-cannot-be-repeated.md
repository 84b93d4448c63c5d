# `host replace` could not be repeated in a small cluster

**Found by** an outside tester, a model, on real hosts.

**How it showed.** `host replace h0 h1` on one host was interrupted as it waited for h1's node. The repeat was refused with `too_few_hosts`, and left two hosts.

**Cause.** The command accepted fewer than three hosts only if it had itself just added the new one.

**Fix.** The write that adds the host also records whom it replaces, and that host's drain needs no consent to fewer copies. The record ends once either is drained.

**Test.** `tests/cluster/test_small_clusters.py`, `test_a_replacement_that_was_interrupted_can_be_repeated_and_no_other_shrinks_the_cluster`.
