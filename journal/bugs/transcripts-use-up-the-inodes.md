# Released transcripts used up the inodes

**Found by** an outside tester, a model.

**How it showed.** On an ext4 with an inode for each MiB, 1,100 released rollouts left none. The status said nothing, and the keeper then died at each new segment.

**Cause.** Only bytes were measured and thinned.

**Fix.** Each inode stands for its share of the disk's size, so `low`, `full` and the transcripts' allowance hold for inodes too.

**Test.** `tests/archives/test_released.py`: `test_inodes_count_as_space` and `test_they_leave_the_disk_its_inodes`.
