# `keep_last` never deleted a pruned checkpoint that was slow to read

**Found by** a model testing the operator's tools, with no fault.

**How it showed.** After each checkpoint came a save, `prune --keep 1` and `keep_last(1)`. A copy took over 20 s to read, and every answer was `archive_unread`, so the ledger grew for good.

**Cause.** The newest checkpoint in the archive stands in for a pruned one. There was a newer one at every request, whose reading had only just begun.

**Fix.** A stand-in whose reading has begun is tried first. That is enough if the prune keeps two, or comes after `keep_last`. Otherwise the one copy that has been read is gone by the
next request. The answer then says `outrun`, and the client's `keep_last` asks again until the new reading has ended.

**Cost.** In that order of steps, every other `keep_last` waits for one reading, as the prune before it does. Since [a reading counts only briefly](a-deletion-trusts-a-reading-of-yesterday.md), every one does.

**What failed.** A prune's note named the checkpoint that it had just read, and that counted for an hour. It [lost a checkpoint](old-reading-overrules-damage.md), and was undone.

Nor may the reading of a stand-in that has gone count, and keeping results by part would put day-old readings under every new checkpoint.

**Test.** `tests/archives/test_custody.py`: `test_a_reading_of_a_stand_in_counts_though_there_is_a_newer_one` and `test_a_checkpoint_goes_though_each_prune_keeps_only_an_unread_one`.
