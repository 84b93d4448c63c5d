# `wait_saved` confirms a checkpoint over rotten files

**Found by** a model reading the manual's warnings.

**How it showed.** Above 1 GiB, a save read only a share of the files that it reused. The trainer deletes older weights on its word.

**Cause.** [Trust](../what-a-save-reads.md) was given to every first save.

**Fix.** Only saves in the background trust files. Nothing is deleted on their word.

**Cost.** `wait_saved` reads the whole checkpoint. When all saves did, 27 to 36 GB took 127 to 182 s.

**Test.** `tests/sim/test_save_traffic.py`, of a save that answers a request.
