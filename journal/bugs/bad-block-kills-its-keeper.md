# A block that could not be read killed its keeper at every start

**Found by** a model testing storage from outside.

**How it showed.** One block of an old segment gave `EIO`. The keeper died about 15 times in 50 s, with an error that named no file, though two copies had the bytes.

**Cause.** Only a bad checksum was mended. An error from a read stopped the keeper, and the scrub met it again after each start. A peer's read did the same.

**Fix.** Such a block reads as zeros, so it is found and mended like any other damage, and the log names its file. A mend writes whole blocks, because the kernel
must read a block to write a part of it. At a log's end it counts as damage, and not as a torn write.

**Cost.** None.

**Failed attempts.** A short read was argued and not built. A restart would not look beyond it for frames that vouch for the lost bytes, and would take the disk for an old one.

**Test.** `tests/storage/test_segments.py`, `test_a_block_that_cannot_be_read_is_mended` and `test_a_last_block_that_cannot_be_read_is_not_taken_for_a_torn_write`.
