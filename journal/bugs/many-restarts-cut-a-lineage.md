# Forty restarts cut a lineage

**Found by** an outside tester, a model, by reading.

**How it showed.** A cluster with no archive refused to resume a checkpoint from before them, and no longer took it for the one that a count must spare. A new cluster that had loaded a checkpoint from after them resumed its archive's older one in silence.

**Cause.** A way keeps 32 legs, and each restart that a commit follows adds one. Only an archive filled in the rest.

**Fix.** A cluster fills them in from its checkpoints' own ways. A loaded checkpoint whose way does not reach back far enough may be the newer, so the resume is refused.
If a cluster with no archive has kept no checkpoint for 32 legs in a row, a resume of an older one is still refused, and a count may delete it.

**Test.** `archives/test_lineage.py`: `test_a_cluster_with_no_archive_finds_its_way_back_past_many_restarts` and the next.
