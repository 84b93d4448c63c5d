# `/healthz` misses a cut link between two followers

**Found by** a maintainer, while [the status was fixed](status-misses-a-cut-link.md), and shown in the simulator. It is open.

**How it shows.** Two followers of a shard cannot reach each other. Both answer 200, though the shard would stall if its leader's host were stopped.

**Cause.** Keepers test those links only for the status. Both hosts serve calls well, and a 503 would take both out of a balancer that probes `/healthz`.

**Test.** `tests/sim/test_survival.py`, `test_a_follower_that_cannot_reach_the_other_is_unhealthy`, which is expected to fail.
