# A long rollout that lived through many restores could not be read or deleted

**Found by** a model checking a record of requests.

**How it showed.** A rollout of 20,000 calls made one more after each of 50 restores. Its samples, its deletion and the feed of endings then answered 503, while leaders changed over and over.

**Cause.** Each timeline that touches a rollout copies its calls, and no copy was ever dropped. Decoding a million calls blocked a keeper for longer than its followers would wait.

**Fix.** When a record is written, a long past branch loses the calls that an earlier branch has (`core/shard/storage/branch_pool.py`). If a checkpoint or a restore needs them, they go to a pool that has equal
copies once, and the branch keeps their places in it. A rollout with 50,000 such copies is shelved as soon as it has no open call, so that memory and snapshots lose them too.

**Cost.** `explain` shows a discarded call of such a rollout as an earlier timeline had it. Reading an earlier timeline's checkpoint puts its branch together again for each page. Records are now format 4.
With 20,000 calls and a kept checkpoint in each of 50 timelines, the feed, the samples and the deletion now answer with no change of leader.

**Test.** `tests/core/test_offloaded.py`, the two tests that begin `test_a_long_rollout_does_not_grow`. The simulator thins every branch that it can.
