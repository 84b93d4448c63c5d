# The fault matrix takes a segment that was just dropped for one that was not mended

**Found by** one of six runs of the fault matrix's `verify` case on a loaded machine.

**How it showed.** "These files are not as they were before the damage", for one segment.

**Cause.** The drill first listed the segments that compaction had not dropped, and then compared each. The run's files show that this one was written again 3 s before the comparison, that its shard was being compacted during the comparison, and that all three copies dropped it.

**Fix.** The drill compares a segment first, and asks afterwards whether it was dropped.

**Test.** `tests/faults/test_mended_segments.py`, `test_a_segment_may_be_dropped_while_it_is_compared`.
