# A receipt waits for a request that ignores it

**Found by** a model testing the Python clients from outside.

**How it showed.** A slow `count_tokens` carried a receipt, even through `close`. After a `cancel` the reply was in no sample.

**Cause.** Any request took the waiting receipts, and gave them back only with its answer.

**Fix.** Only model calls carry them.

**Cost.** None.

**Test.** `tests/agent/test_failover.py`, `test_only_a_model_call_carries_receipts`.
