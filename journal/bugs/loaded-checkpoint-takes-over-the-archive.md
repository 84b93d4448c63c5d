# A checkpoint that was only loaded becomes the run's newest

**Found by** a model testing the operator's tools from outside.

**How it showed.** A sibling run's checkpoint was loaded to be read. The next resume restored it, and a prune dropped the run's own.

**Cause.** The `archive` setting saves loaded checkpoints too, and that one had the later date.

**Fix.** Its manifest says that it is a guest, which comes before the run's own. `keep_last` ranks it so too. The mark of a restore makes it the run's own. At first it stayed a guest, and a model testing the fix saw a prune drop the run's base.
It also saw the run's own checkpoint, loaded from a backup, taken for one. So none is a guest if its cluster has itself saved to this archive.

**Test.** `tests/archives/test_newest.py`, of another run's checkpoint.
