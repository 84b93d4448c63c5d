# A load did not name the frozen host that blocked it

**Found by** a model testing the storage fixes from outside.

**How it showed.** A record was damaged on two hosts, and the third was frozen. A load got 503 "Shard 0 of the ledger has no working leader", where a dead host [is named](load-gives-up-a-record-that-an-absent-host-has.md).

**Cause.** The leader waited 2 s for that host at each of three requests. A worker waits 2 s for a leader, so it never heard the answer. Any read of that record fared alike.

**Fix.** A leader waits a quarter of a second for a copy that has been silent for 5 s, and 1 s for a host to say that it has started. Silence still never counts as lacking the record.

**Cost.** A host that takes over 1 s to measure its disk is named as silent, and the request must be repeated.

**Test.** `tests/archives/test_lost_segments.py`, `test_a_load_gives_up_no_record_that_an_absent_host_may_have`, with `thawed`.
