# `keep_last` never deleted a pruned checkpoint that was slow to read

**Found by** a model testing the operator's tools, with no fault.

**How it showed.** After each checkpoint came a save, `prune --keep 1` and `keep_last(1)`. A copy took over 20 s to read, and every answer was `archive_unread`, so the ledger grew for good.

**Cause.** The newest checkpoint in the archive stands in for a pruned one. There was a newer one at every request, whose reading had only just begun.

**Fix.** A stand-in whose reading has begun is tried first. And a prune's note names the checkpoint that the prune has just read, with a digest of its files. If the deletion's own reading
takes too long, that counts for an hour, provided that this very manifest and its files are still there and no reading has since failed.

**Cost.** Two fields in a note, in format 4 of the archives. `keep_last` still waits its 20 s first. A `--drop` that leaves one checkpoint now reads it, since
the reading of a stand-in that has gone must not count.

**Test.** `tests/archives/test_custody.py`, `test_a_prunes_reading_counts_where_a_deletions_takes_too_long` and `test_a_reading_of_a_stand_in_counts_though_there_is_a_newer_one`.
