# A `Docker` snapshot needed room in its sandbox

**Found by** an outside tester, a model. The fix for [`/etc/hosts`](docker-loses-edits-of-etc-hosts.md) brought it, and no release had it.

**How it showed.** With 57 threads under a limit of 64, every snapshot failed. A snapshot got two of four agents killed that were within a few MiB of their memory limit.

**Cause.** The driver copied the engine's files with `exec`, whose process counts against the sandbox's limits.

**Fix.** It reads and writes them [from outside](../sandbox-state.md#the-files-that-an-engine-mounts), with `cp`.

**Test.** `sandboxes/real/test_state.py`, `test_a_sandbox_that_has_no_room_for_a_process_is_saved_with_its_edits`. Memory has no test of its own, since the same `exec` caused both.
