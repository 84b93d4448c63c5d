# Retiring a host drops its released transcripts

**Found by** an outside tester, a model.

**How it showed.** A sound host was drained, stopped and removed, as the manual says. A quarter of the day's transcripts went with it, and the listing ended as if it were whole.

**Cause.** A drain counted only copies and etcd's seat. Releases even went on choosing the draining host.

**Fix.** A draining host gets no new transcripts, and moves those that it has to the hosts with room, each for the rest of its time. The run's record names the hosts that keep any, and a running one is not `drained` until it has none.
A dead host can still be drained and removed, since transcripts have one copy by design.

**What the fix broke.** A second tester's export beside a drain was short, and exited 0, since files moved to hosts that it had read. Draining hosts are now read first, and a listing fails if the hosts change under it.
A quarantined host handed nothing over. It now does, and cannot be removed before then unless it is released.

**Test.** `tests/archives/test_released.py`, `test_a_drained_host_has_handed_its_transcripts_to_the_others`.
