# Behind a balancer, `keep_last` lagged by a checkpoint for each worker

**Found by** a model testing the operator's tools, with the HAProxy example and no fault.

**How it showed.** With six workers and a copy that took over 20 s to read, `keep_last` needed seven tries.

**Cause.** A [slow reading's result](deletion-after-a-save-is-refused.md) was in one worker's memory, and each of the others began its own.

**Fix.** Every worker first asks the first in the roster. If that one does not find the checkpoint saved, or does not answer, the asker looks for itself as before.

**Cost.** One worker does all readings. While its host cannot use the archive, results are again kept apart.

**Test.** `tests/archives/test_custody.py`, `test_a_slow_reading_serves_a_later_request_at_any_worker`.
