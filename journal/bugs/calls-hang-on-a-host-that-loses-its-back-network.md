# Calls hang on a host that loses both the other hosts and the model servers

**Found by** a model testing failover from outside.

**How it showed.** Its open calls waited 43 s, and got 503 `upstream_unavailable`, on which no client moves.

**Cause.** A worker blames itself for a silent server only on the other workers' word, which such a host cannot get.

**Fix.** While it is cut off, it tries a new connection to each server that has its calls, and takes them back if that fails. A try that gets no answer then sends its agent elsewhere. The same calls were answered 11 s after the cut.

**What failed.** Doing so for every client. A model testing that killed all stock SDKs with an outage of 12 s, which they had ridden out before. Now only rollbook's HTTP client is moved early. Any other is told that the worker is cut off once its tries are spent, after about 40 s, and `rollbook exec` moves then.

**Test.** `test_open_calls_leave_a_host_that_loses_the_other_hosts_and_the_model_servers` in `tests/network/test_cuts.py`.
