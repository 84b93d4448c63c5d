# Nothing is saved if every other host is quarantined or down

**Found by** a model testing the operator's tools from outside.

**How it showed.** Checkpoints committed, `wait_saved` got only 503s, and the status named no failure.

**Cause.** A save has another host show that it sees the files, and asked only workers in the roster. A 503 was never noted.

**Fix.** It then asks quarantined workers. A save that is put off for 10 s is a failure in the status, whatever the reason.

**Test.** `tests/archives/test_newest.py`, of a quarantined host, and `tests/sim/test_put_off_saves.py`.
