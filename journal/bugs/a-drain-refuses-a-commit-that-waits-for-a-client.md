# A drain refuses a commit that waits for a client

**Found by** an outside tester, a model.

**How it showed.** A host's `drain_s` ran out as a pause of 24 s began. One client then took 9 s over its receipt, and the host left and refused the checkpoint.

**Cause.** A draining worker stayed 30 s for a pause. That covers the 28 s until the commit, and not the 30 s until its decision.

**Fix.** It stays up to 60 s. So a service manager must allow 30 s more, which is used only while a pause or a save is under way.

**Test.** `tests/sim/test_draining.py`.
