# A copy on a new volume passed for its parent

**Found by** an outside tester, a model.

**How it showed.** A job's directory was copied with `cp -a` to a new volume at the same path. A count then removed checkpoints that the parent's folders named.

**Cause.** A copy was told by the id file's inode, which is 12 on each new ext4.

**Fix.** The id also has the file's time of birth, which no copy takes over. A file system that records none still has only the inode.

**Test.** `tests/trainers/test_claims.py`: `test_a_copy_whose_id_file_has_the_same_inode_number_is_another_job`.
