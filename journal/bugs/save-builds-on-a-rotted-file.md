# A save succeeds on top of a rotted file

**Found by** a model that read the manual's caveats, and then shown on real processes.

**How it showed.** One bit of a pack was flipped. Later saves answered 200, `prune --keep 1` dropped the older checkpoints, and the load into a new
cluster got 422.

**Cause.** A save and a prune compared only the sizes of files.

**Fix.** A save reads back every index, row and metadata file that it did not write itself, shared among the workers, and writes damaged ones again
from the ledger. The rows of a damaged pack stay together, so the pack usually gets its own name back and older checkpoints are mended too. `prune
--keep` reads all that it keeps before it drops anything.

**Cost.** Each save, a repeat included, reads the whole checkpoint from the archive. So does a prune that drops any.
With 263 MB and nothing new, a save took 0.3 s from a local directory in the page cache (`python -m tests.archives.measure`, four cores).
That was too much at 30 GB, so [a save now reads 1 GiB in turn](../what-a-save-reads.md).

**Test.** `tests/archives/test_done.py`, `test_a_save_mends_a_rotted_file_that_it_would_reuse` and
`test_a_prune_drops_nothing_for_the_sake_of_a_rotted_checkpoint`.
