# An outage of the control store ends the job

**Found by** an outside tester, a model. No release had it.

**How it showed.** With etcd frozen for 75 s, a job got no group, and `groups` raised after 60 s. Calls were still flowing.

**Cause.** Each result waits for two answers from the cluster about a notice, and those need the control store.

**Fix.** The job waits 20 s for an answer, as long as a signalled worker waits for its store. After that no notice can come, so results go on until the store is back. They still stop for the outage's first 20 s.

**Test.** `tests/trainers/test_last_moments.py`, `test_results_come_while_the_control_store_is_down`.
