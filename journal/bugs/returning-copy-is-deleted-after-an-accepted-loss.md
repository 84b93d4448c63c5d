# A copy that returns after an accepted loss is deleted

**Found by** a model testing the operator's tools from outside.

**How it showed.** After `recover --accept-loss` with spare hosts, the two that came back deleted the only copies of confirmed calls.

**Cause.** The new term made the others' logs seem to have all of theirs.

**Fix.** A copy whose confirmed entries they contradict is set aside, as it is when it stays a member.

**Test.** `tests/sim/test_old_disk_scripts.py`, of a copy that comes back.
