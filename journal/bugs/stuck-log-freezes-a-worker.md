# A stuck log freezes a worker and its node

**Found by** a model testing the operator's tools from outside.

**How it showed.** With the log on a data disk that hung, a call had no answer in 35 s, and the node did not restart its keeper.

**Cause.** Each process wrote its log from its event loop.

**Fix.** A thread writes it. The loop waits up to 50 ms for a line, and not at all while the thread is behind.

**Cost.** Beyond 10,000 waiting lines, more are dropped. A thread in each process.

**Test.** `tests/operations/test_logs.py`, `test_a_log_that_takes_nothing_does_not_stop_its_process`.
