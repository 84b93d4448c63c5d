# Readers of large endings swamp a worker

**Found by** a model testing limits from outside.

**How it showed.** 160 readers of endings with 1 MB of metadata each delayed other calls by seconds.

**Cause.** A reader may wait for 25 s, so it took no room.

**Fix.** A shard first says only how large a page over 64 KiB is. The reader then takes room, and reads again with no wait.

**Cost.** One more round trip for such a page.

**What failed.** At first a reader kept its room until it had read all, in the lane of checkpoints' metadata. A model testing that stopped both kinds with two frozen readers. The room now lapses after 3 s, in a lane of its own, and the second read skips a shard that missed the first.

**Later.** A reader that stalled still kept its whole page, of 24 MB with 8 shards, after its room had lapsed. Every ending has a cursor, so the answer is now cut short after 1.5 s, with `more`. Cutting it only after 3 s let the next reader in first, and three pages were in memory at once.
With batches of 1 MiB, a stalled reader still cost 8 MiB in copies, and ten grew the worker by 118 MiB. Batches are now 64 KiB, or one ending.
Asking only some shards for each page was rejected on paper: every request would make all of them read their pages, to deliver a few.

**Test.** `test_readers_of_large_endings_take_turns` and the two after it, in `tests/limits/test_crowds.py`.
