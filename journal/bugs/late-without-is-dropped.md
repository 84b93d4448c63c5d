# A repeated `commit` drops its new names in `without`

**Found by** a model testing checkpoints from outside.

**How it showed** The repeat got 200, and the added rollout was listed to resume with no snapshot.

**Cause** A committed attempt was returned with no look at `without`.

**Fix** A request that did not itself exclude its names checks them against the checkpoint's list of rollouts, which works after a restore too, and
gets 409 `without_changed`.

**Cost** Such a repeat reads that list.

**Test** `tests/cluster/test_stale_requests.py`, `test_a_repeated_commit_cannot_name_more_rollouts_in_without`.
