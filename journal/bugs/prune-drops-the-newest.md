# `archive prune --keep` deletes the newest checkpoint

**Found by** a model testing the operator's tools from outside.

**How it showed.** After going back to a copy of the directories, it kept a checkpoint of the abandoned future. After a repair of one cluster's last
manifest, it kept that and dropped its successor's.

**Cause.** One cluster's checkpoints were ordered by epoch, and clusters by the time of the first save, which went with a deleted manifest.

**Fix.** They are ordered by the time of their commits, which is in the record. The run keeps the latest such time that it has committed or restored,
and dates the next commit after it, so a clock that is behind cannot reorder a line of descent. A checkpoint of an earlier release is ordered as
before, and a new manifest for one is dated by its packs.

**Cost.** None. Two futures of one copy, or unrelated clusters, are still ordered by their hosts' clocks.

**Test.** `tests/archives/test_going_back.py`, the tests of an abandoned future, a repair and a clock that is behind.
