# A rotted archive counted as saved

**Found by** a model reading the code.

**How it showed.** With one bit flipped in a pack, an index or a file of metadata, the cluster deleted its own copy, the last sound one, with no `force`.

**Cause.** A deletion compared only the files' sizes with the manifest.

**Fix.** It reads all that a load would. For a pruned checkpoint it reads a newer one. A request waits 20 s, since a client waits 35 s. A longer reading goes on in that worker, and counts for a day. A shorter time could be less than that between two checkpoints, and then nothing would ever be deleted.

**Cost.** One worker reads the whole checkpoint for each request, so twice for `keep_last`. The checkpoints of one request share what is read. A large one is deleted [a request later](deletion-after-a-save-is-refused.md). Rot after the reading is not seen.

**Test.** `tests/archives/test_custody.py`.
