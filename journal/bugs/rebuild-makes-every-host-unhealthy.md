# A rebuild made every sound host look unhealthy

**Found by** a model testing the operator's tools.

**How it showed.** One host of four died. While its copies were rebuilt, `/healthz` was 503 on the other three, so the HAProxy example refused every call.

**Cause.** Any copy that was catching up counted against its host, even a new one that no call needed.

**Fix.** A copy that is placed on a running host does not count against it until it is a voter. The status still shows it.

**Cost.** A keeper that restarts during a rebuild cannot tell, so its host waits for that copy.

**Test.** `tests/sim/test_space_scripts.py`, `a_host_that_is_given_a_lost_copy_stays_healthy`.
