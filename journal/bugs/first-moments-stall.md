# One lost disk stalled a shard in its first moments

**Found by** the simulator.

**How it showed.** One disk was lost while another copy had never finished a write. The shard waited for `rollbook recover`, though the third copy had everything.

**Cause.** An empty voter looks the same as one that confirmed entries and then lost its disk, so a takeover counted two bad disks.

**Fix.** A new shard answers only once each of its voters has written. One that has not after 2 s becomes the learner, and votes again once it has caught up.

**Cost.** A first start beside a host that is down or has a hung disk serves 2 s later.

**Test.** `tests/sim/test_first_moments.py`.
