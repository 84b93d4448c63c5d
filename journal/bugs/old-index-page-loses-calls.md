# One old page of one host's index lost a reply on every host

**Found by** a model testing storage from outside.

**How it showed.** One page of an index came back as it was a segment earlier, as when a disk loses a write. With that host leading, a finished rollout listed no
calls. A repeated `finish` then replaced it with an empty one in every copy, and its checkpoint ended in `checkpoint_lost`.

**Cause.** Each item had a checksum and named the next key, and an old page passes both checks. The leader took "absent" for a new rollout. An old page could
also have revived an old record, or let compaction trim live rows.

**Fix.** The index has a hash tree over its items (`adapters/storage/hash_tree.py`), whose root stays in memory. Every read is checked against it, so a page that goes
back while the keeper runs is caught too. The keeper then makes the index again from the log. A copy that has moved is removed only once two voters say that
they have it all. [What each deletion trusts](../what-deletion-trusts.md) goes through the other places.

**Cost.** The index has format 3. The first start after the upgrade reads each log from its beginning. In an index of 100,000 items, on a busy machine, a lookup took 56 µs of CPU where it took 17, and a write 53 µs a key where it took 38.

**Failed attempts.** One digest of all items, checked before a copy leads, was argued and not built. It reads the whole index at each start, and misses a page that
goes back afterwards.

**Test.** `tests/storage/test_index.py`, `test_no_page_that_missed_a_write_gives_an_old_answer`. `tests/sim/test_storage_scripts.py`,
`a_copy_is_not_removed_on_the_word_of_a_placement_alone`.
