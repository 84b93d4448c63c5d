# Two disks that lose their last second lose calls in silence

**Found by** the simulator, after which the manual listed it as an assumption.

**How it showed.** The third copy lagged. The shard went on without a reply that a client had.

**Cause.** The control store's note of each copy is up to a second old, and nothing else outside those disks knew more.

**Fix.** The answer to a row says how far the log is confirmed, and the worker remembers that. A takeover in which two copies have restarted asks every worker, and stalls if one recalls more than the best copy has. It notes that, so that `rollbook recover` sees the same stall.

If every worker that was told of those rows dies too, no process or disk differs from a power cut just before them, which must not stall. That stays an assumption, and it covers workers that are frozen or cut off during the takeover, which cannot be told from dead ones.

**Cost.** About ten bytes in each such answer. A takeover after two restarts waits up to 0.6 s for a silent worker.

**Test.** `tests/sim/test_old_disk_scripts.py`, `test_two_disks_that_lose_only_their_last_moment_stall`.
