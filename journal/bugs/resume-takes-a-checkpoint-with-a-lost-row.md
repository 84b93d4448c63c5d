# `resume` takes a checkpoint with a lost row, though the archive's is sound

**Found by** a model testing the operator's tools from outside.

**How it showed.** Every job resumed from the cluster, and then failed with `calls_lost`.

**Cause.** A resume compared only digests.

**Fix.** If any copy knows of damage, or a digest is lost, it loads the archive's copy, which reads every row and replaces the checkpoint if one is lost. Damage that nothing has read yet is found by the next resume.

**Test.** `tests/archives/test_lost_segments.py`, of a resume.
