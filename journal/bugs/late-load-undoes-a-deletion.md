# A late copy of a load undid a deletion

**Found by** a model reading the code, and then shown on a real cluster.

**How it showed.** A checkpoint was loaded and then deleted. A copy of the load brought it back, so that its name could not be prepared again.

**Cause.** Only [a load that was refused](refused-load-or-early-commit-acts-late.md) spent its id.

**Fix.** One that succeeds spends it too. A repeat still gets 200 while the checkpoint is there.

**Cost.** A write to the control store for each load with an id. No format changes.

**Test.** `tests/cluster/test_stale_requests.py`: `test_a_late_copy_of_a_load_brings_back_no_deleted_checkpoint`.
