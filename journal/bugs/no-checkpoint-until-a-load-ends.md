# No checkpoint could be taken until a load had ended

**Found by** a measurement of a ledger with ten million calls, and by a model that damaged a late file.

**How it showed.** A run that was restored from a live-first load had every `prepare` refused as `still_loading`: for minutes, or for good if a file was damaged.

**Cause.** A checkpoint's digest is per shard, and each shard's share of the missing rollouts was unknown until they were read.

**Fix.** A manifest now has each ended rollout's count and digest. A load tells each shard its final total, and a restored timeline counts what is to come from its start.
So pauses and rolls commit with their final digests, and can be restored. Their calls are listed and saved once the load has ended, and the run's record keeps the load from being deleted until then.
An earlier release's parts have only their totals, which serve if the new number of shards divides the old. Otherwise the workers share the reading of their indexes before the load answers.

**Cost.** 12 bytes for each ended rollout in a manifest, which had 8. A live-first load reads the live rollouts' indexes twice. New fields in format 4 of the archives and the control store, and 5 of frames and snapshots.
Reading the indexes of an archive of 87efc90 took one process 0.23 s for 15,000 calls.

**What is left.** If one of those indexes is damaged, nothing says how its calls divide, and checkpoints are refused until it is repaired and the load has ended. They would be too if
an ended rollout had a reply that the checkpoint holds, but no way to make one is known: an ending before the close abandons the call, and a later one is not in the checkpoint.
Finishing before the pause, in it and after a restore were tried, and so was `without`. With no sound copy of a file anywhere, new checkpoints can be restored, but never listed whole or saved.

**Test.** `tests/archives/test_done.py`, `test_a_run_can_checkpoint_while_its_past_is_still_being_loaded`, and `tests/sim/test_upkeep_scripts.py`, `a_checkpoint_is_taken_and_restored_while_its_past_is_loaded`.
`test_a_run_goes_on_from_an_earlier_releases_archive_with_a_damaged_index` is expected to fail with no repair.
