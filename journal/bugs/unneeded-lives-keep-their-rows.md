# A rollout keeps the rows of every load and every past life

**Found by** a model testing the operator's tools from outside.

**How it showed.** A checkpoint of 33 MiB was loaded into its own cluster and deleted four times, and the log kept 167 MiB. And after the manual's repair of a damaged row, by a load and a restore,
the shard stayed damaged: it could neither compact nor make a new copy.

**Cause.** A load adds its own copy of each row to the same rollout. Rows were freed only with the whole rollout, and compaction had to read them all.

**Fix.** A life that neither the present nor any checkpoint goes back to loses its rows, when its rollout is shelved, moved or loaded again. It keeps its calls, which turn old agents away.
A card names a checkpoint that keeps such rows, so the sweep after that one's deletion finds it.

**Test.** `tests/core/test_spare_rows.py`.
