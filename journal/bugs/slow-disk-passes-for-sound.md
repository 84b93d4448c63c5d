# A slow or hung disk passed for a sound copy

**Found by** an outside tester, a model, on real hosts.

**How it showed.** With 6 s for each sync on one of three hosts, the status said that any host could be lost. Once another was stopped, calls got 503.

**Cause.** A copy lagged only if it lacked 4 MiB of one shard. No measure of time reached the status.

**Fix.** A copy is slow while its present write has taken over 2 s, and for 5 s after a last write that did. The status then does not count it, and its host's `/healthz` is 503.

**Failed attempt.** The running mean of write times. It learns nothing from a write that never ends, and on an idle shard it stays high after the disk has healed, which the simulator caught.

**What is left.** A disk that has had nothing to write for 5 s is not known to be slow.

**Test.** `tests/sim/test_survival.py`, `test_a_disk_is_named_slow_from_its_first_slow_write_until_it_has_healed`.
