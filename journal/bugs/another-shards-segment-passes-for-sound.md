# A segment with another shard's bytes passed every check

**Found by** a model testing the operator's tools.

**How it showed.** On one stopped host, a shard's file got the contents of another's, as by a wrong name when putting a backup back. That keeper exited for ever, blaming the control store, and the others waited for it.

**Cause.** Frames name their position, but not their shard.

**Fix.** The facts that start a segment name their shard, and a mismatch is damage like any other.

**Cost.** One field in each of two facts. Segments that earlier releases wrote have no such name.

**Test.** `tests/storage/test_segments.py`, `test_another_shards_segment_is_damage`. `test_another_shards_segment_of_an_earlier_release_is_damage` is expected to fail.
