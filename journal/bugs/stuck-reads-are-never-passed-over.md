# A leader whose reads were stuck led for ever

**Found by** a model testing the operator's tools.

**How it showed.** Reads from one host's disk hung. Samples and saves failed on the shards that it led, and the status showed nothing.

**Cause.** Only writes had a time limit.

**Fix.** A read that takes 20 s stops the keeper too, and others take over. The scrub reads all the time, so no request has to meet the fault first.

**Cost.** None.

**Test.** `tests/storage/test_segments.py`, `test_a_read_that_stalls_stops_the_keeper`.
