# A slow disk that is idle passes for sound

**Found by** a maintainer, by reading, and shown in the simulator. It is open.

**How it shows.** A follower's syncs take 6 s, and the status says that no host may go. Once its shard has been idle for 5 s, the status says that any host may.

**Cause.** Only writes measure a disk, and a slow one is remembered for 5 s. If it were remembered until the next write, an idle host that has healed would stay unhealthy. A fix needs a write that only probes.

**Test.** `tests/sim/test_survival.py`, `test_a_slow_disk_that_is_idle_does_not_pass_for_sound`, which is expected to fail.
