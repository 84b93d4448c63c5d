# A lost first segment stopped its shard, and a segment that was put back went unseen

**Found by** a model testing storage from outside.

**How it showed.** With no copy of a shard's oldest segment, a restart took the whole shard down, and `rollbook recover --accept-loss` then erased its sound segments.
Putting any lost segment back did nothing if it had been missing when the keeper started.

**Cause.** A copy took its beginning from the files that existed, so it looked like one that was still being filled, and dropped its sound index. The files were listed once.

**Fix.** The index's mark says where the copy began, so a lost first segment is a hole like any other. The files are listed again while there is damage that nobody has
mended. If the index is lost too, the shard still stalls, and `recover` moves what it cannot use to `ledger/set-aside-*`.

**Cost.** One more field in the index's mark. Segments that are set aside take room until the operator deletes them.

**Test.** `tests/storage/test_segments.py`, `test_a_segment_that_no_copy_has_fails_only_its_readers_until_it_is_put_back` and
`test_what_lies_beyond_a_loss_that_is_accepted_is_set_aside`.
