# One bad sector in the archive stopped every save

**Found by** a model testing archives from outside.

**How it showed.** Reads of one old pack gave EIO. Every later save failed with 424, and so did the manual's repair. A flipped bit in the same pack was mended.

**Cause.** A save took only a wrong checksum for damage.

**Fix.** A data file that the disk cannot read is written again, which is safe since its name is its content. A manifest is still replaced only if it is seen to be wrong, as a failed mount can give EIO too.

**Cost.** None.

**Test.** `tests/archives/test_done.py`, `test_a_save_writes_again_a_file_that_the_disk_cannot_read`.
