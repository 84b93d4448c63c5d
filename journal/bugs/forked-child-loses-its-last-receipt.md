# A forked `multiprocessing` child loses its last receipt

**Found by** a model testing the Python clients from outside.

**How it showed.** The child read a reply and exited normally. After a `cancel` the reply was in no sample.

**Cause.** The last receipts were sent by `atexit`, which such a child does not run.

**Fix.** In a child, a finalizer of `multiprocessing` sends them, after any threads for which the child waits.

**Cost.** None.

**Test.** `tests/agent/test_failover.py`, `test_a_forked_child_sends_its_last_receipt_as_it_exits`.
