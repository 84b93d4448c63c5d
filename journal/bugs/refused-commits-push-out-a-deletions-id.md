# Refused commits pushed out a deletion's id

**Found by** a model testing late copies of requests from outside.

**How it showed.** A deletion of an open roll was refused. The trainer then polled `commit` 70 times. The deletion's late copy deleted the committed checkpoint.

**Cause.** [An earlier fix](refused-restore-or-commit-acts-late.md) noted refused commits and restores in the 64 places of deletions and host changes.

**Fix.** Refused commits and refused restores each have 64 places of their own, in the same list. A digest's length tells its kind.

**Cost.** Up to 128 more digests of 9 or 10 bytes in the run's record. Its shape is the same, as are the digests that releases stored. A refused commit is still forgotten after 64 more.

**Test.** `tests/cluster/test_stale_requests.py`: `test_refusals_of_one_kind_spare_the_ids_of_the_others`.
