# A save that another host took over gets 500 if the control store does not answer

**Found by** the simulator, in 3 of 6,000 seeds.

**How it showed.** One host could not use the archive, and handed its save to another, which could not reach the control store just then. The trainer got 500 `archive_failed`, in place of a 503.

**Cause.** A worker that does a job for another took the control store's silence for an unexpected exception.

**Fix.** It answers 503 `control_unavailable`, as it does to a request of its own. That covers every job, loads included.

**Cost.** None.

**Test.** `tests/sim/test_handover.py`.
