# A container loses writes on a full disk

**Found by** an outside tester, a model.

**How it showed.** While the machine's disk was full, a `Runc` sandbox's writes succeeded and were lost. By reading, an exit file that gave EIO would have hidden every other sandbox's end.

**Cause.** The layer is a sparse file, so a write fails only when the kernel flushes it. One sandbox's error failed the whole listing.

**Fix.** Each read and snapshot looks at ext4's counts of failures afterwards. A sandbox with any is killed and lost, so its task is rewound. One whose exit file is damaged is lost too.

**Test.** `tests/sandboxes/real/test_state.py`, `test_a_container_whose_writes_met_a_full_disk_is_neither_judged_nor_saved`, and `tests/sandboxes/test_processes.py`, `test_a_sandbox_whose_exit_cannot_be_read_is_lost_and_the_others_are_listed`.
