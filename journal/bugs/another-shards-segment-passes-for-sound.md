# A segment with another shard's bytes passed every check

**Found by** a model testing the operator's tools.

**How it showed.** On one stopped host, a shard's file got the contents of another's, as by a wrong name when putting a backup back. That keeper exited for ever, blaming the control store, and the others waited for it.
With an earlier release's files, the copy could also be served, or given to a follower.

**Cause.** Frames name their position, but not their shard.

**Fix.** The facts that start a segment name their shard, and a mismatch is damage like any other. Where an earlier release named none, the first rollout in the file tells, by its hash.
That takes the number of shards, and only that of the file's own cluster, so a wrong control store is still refused and empties nothing.
A stray file of another shard no longer says how far the log was confirmed, and one that overlaps a segment is damage.

**Cost.** One field in each of two facts. A keeper with an earlier release's segments, or a damaged one, waits for the control store before it reads them.
An earlier release's file that names no rollout at all cannot be told from this shard's.

**Test.** `tests/storage/test_segments.py`, the tests named `another_shard`. `tests/independent/test_from_outside.py`, `test_an_earlier_releases_files_under_each_others_names_are_replaced_from_peers`.
