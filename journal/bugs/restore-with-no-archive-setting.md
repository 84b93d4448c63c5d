# A cluster that saved by request never noted a restore

**Found by** a model reading the code.

**How it showed.** It saved two checkpoints, restored the first, and was lost. The next cluster resumed the second.

**Cause.** Only the `archive` setting's archive got the mark.

**Fix.** The run remembers the last four archives that it saved to, and marks those in which the restore gives up its own checkpoints and no other cluster's. Models testing a wider rule found that a fresh start spoiled backups, and that an evaluation gave up the training run's checkpoints.

**Cost.** Such a restore reads those archives' manifests, for up to 5 s.

**Test.** `tests/archives/test_newest.py`, `test_a_cluster_with_no_setting_gives_up_what_it_has_saved_itself`.
