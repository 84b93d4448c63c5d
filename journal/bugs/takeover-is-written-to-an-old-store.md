# A takeover in an old control store locked the right one out

**Found by** an outside tester, a model, on real hosts with an etcd of their own.

**How it showed.** etcd was started from an older backup by mistake, and the status said that nothing was changed. A host crashed meanwhile. With the right store back, the new leader's keeper refused it. After a restart, every host did.

**Cause.** A write to a shard's record compared only that record, which the old store still had. So the takeover won a term that the right store lacked, and the logs then had that term.

**Fix.** The write also compares the run's record and the last shard's record that its writer saw change. If only those have moved on, it reads them and tries again.

A first fix read the store before every such write. That extra round trip made calls wait over 0.25 s as a slow keeper handed a lead over, and three scripts of the simulator failed.

**Test.** `tests/sim/test_control_plane.py`, `test_no_takeover_is_written_to_a_store_that_lacks_what_its_writer_has_seen`.
