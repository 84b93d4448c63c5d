# A new leader refused calls on a roomy disk

**Found by** an outside tester, a model, in the fix for [open calls that filled the disk](open-calls-filled-the-disk.md).

**How it showed.** After one host was killed, calls got 503 `disk_full` on disks that were 27% used.

**Cause.** The leader took from each host's room what that host had yet to write. A follower that has not answered yet counts as having nothing, so that was all that the shard had ever stored.

**Fix.** Only the leader's own unwritten bytes count.

**Test.** `sim/test_space_scripts.py`, `a_new_leader_takes_nothing_that_was_written_long_ago_for_owed`.
