# Behind a balancer, `keep_last` lagged by a checkpoint for each worker

**Found by** a model testing the operator's tools, with the HAProxy example and no fault.

**How it showed.** With six workers and a copy that took over 20 s to read, `keep_last` needed seven tries.

**Cause.** A [slow reading's result](deletion-after-a-save-is-refused.md) was in one worker's memory, and each of the others began its own.

**Fix.** Every worker first asks the first in the roster. If that one does not find the checkpoint saved, or does not answer, the asker looks for itself as before.

**Cost.** One worker does all readings. While its host cannot use the archive, results are again kept apart.

**What failed.** At first its "still reading" was final. A model hung that worker's reads, and no worker deleted anything. Now one that has waited 15 s for a single part says so
at the next request, and the asker or another host reads.

**Test.** `tests/archives/test_custody.py`, `test_a_slow_reading_serves_a_later_request_at_any_worker` and `test_a_reading_that_hangs_in_one_worker_is_left_to_another`.
