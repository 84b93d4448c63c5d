# Silence acquitted a slow host

The fault matrix found it, once its agents used TLS.

**How it showed.** A host that ran for 50 ms in each second was kept out only after 38 to 44 s on busy cores, where the limit is 30.

**The cause.** It fell so far behind that it answered nothing for a whole examination, and was evicted. That round ended its trial, and the next began only once it had joined again.

**The fix.** A round with no answer counts against it, though two slow rounds with answers must follow, so that one freeze convicts nobody. The verdict holds for a worker that is out of the roster too.
Six runs then took 13 to 17 s. In the one in which it was evicted, it was quarantined as it came back.

**The test.** `tests/sim/test_unfit_hosts.py`.
