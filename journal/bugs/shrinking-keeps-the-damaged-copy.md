# Shrinking to one host kept a damaged copy and dropped the sound one

**Found by** an outside tester, a model, on real hosts.

**How it showed.** A few old bytes on h0 had rotted, and the scrubber had not come to them. After `host drain h1 --fewer-copies`, a committed checkpoint answered `calls_lost`.

**Cause.** The leader went to a quorum of one once its own *position* was high enough. Nothing read its bytes, and afterwards it mends only from the shard's members.

**Fix.** The leader first reads its whole copy back, past the kernel's cache, and mends it from the copy that is to go. If that host is silent and there is damage, the drain waits, and the status says why.
Damage that no copy can supply does not hold the drain up.

**Cost.** One reading of the ledger in the last drain, at `move_mib_s` for each shard while calls flow. If the other host is dead, the run is stalled until the reading ends, so it is then not paced.

**Test.** `tests/sim/test_resizing.py`, the two scripts named `last_copy`.
