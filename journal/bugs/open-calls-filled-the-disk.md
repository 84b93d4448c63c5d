# Open calls filled the disk

**Found by** an outside tester, a model.

**How it showed.** On a disk of 240 MiB with a quarter free, a pause gathered 250 first calls of 100 KB. Their rows took the last byte, the keepers died, and nothing could be deleted.

**Cause.** A disk's level was looked at only as a call arrived, and said nothing of the rows that open calls had yet to write.

**Fix.** A leader books each call's row as it admits it, against its share of a fresh measurement. The same wave got 105 replies and 145 `disk_full`, and deleting then worked.

**Test.** `sim/test_space_scripts.py`, `calls_that_a_pause_gathers_leave_room_to_delete`.
