# A new cluster does not list the checkpoint of snapshots in use

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** After two preemptions, the manual's rule for deleting snapshots deleted those of all four rollouts.

**Cause.** A restore loaded only the file's own checkpoint, and not the earlier ones in which its snapshots were taken.

**Fix.** It loads each. If the archive has been pruned of one, an aborted checkpoint of that name keeps it in the list.

**Cost.** Such a restore takes one more load for each.

**Test.** `tests/trainers/test_new_cluster.py`, `test_a_new_cluster_lists_the_checkpoint_of_every_snapshot_in_use`.
