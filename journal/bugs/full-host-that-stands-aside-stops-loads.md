# A full host that stood aside refused every load

**Found by** a model testing the operator's tools.

**How it showed.** Calls and checkpoints went on, but the smallest load got 507.

**Cause.** [The check of room](load-fills-the-disks.md) counted learners, which are fed only while they have room.

**Fix.** It counts the same hosts as the check for new calls does.

**Cost.** None.

**Test.** `tests/archives/test_outages.py`, `test_a_full_host_that_stands_aside_stops_no_load`.
