# One rollout's key can fill the disk for all

**Found by** a model reading the manual's list of what is not limited.

**How it showed.** With a quota of 100 MiB, one rollout that sent 1 MiB of random bytes a call got `disk_full`, as then did every other.

**Cause.** A rollout's calls were counted, and its bytes were not.

**Fix.** Once a rollout has stored over 32 MiB, its new calls get 503 `rollout_too_large` while it has more than the shard's hosts can spare before they are
full. So it takes about half of the room, whatever the disk's size. A fixed limit would either be under real use, such as a long rollout of screenshots, or over
a small disk. Open calls finish, replays are served, and it goes on when there is room.

**Cost.** A large rollout is refused somewhat before the disk is full. The room is measured up to eight times a second while such a rollout calls. Calls that
are open at once can overshoot it, and so can several greedy rollouts together.

**Test.** `tests/cluster/test_full_disks.py`, `test_one_rollout_cannot_fill_the_disk_for_the_others`.
