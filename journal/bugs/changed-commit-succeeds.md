# A repeated commit with other metadata succeeds

**Found by** a model testing the clients from outside.

**How it showed** It answered 200, and the checkpoint kept the first commit's metadata and snapshot ids. So did one with fewer rollouts in `without`.

**Cause** Metadata was compared only after an earlier refusal.

**Fix** Any metadata that is given is compared, by its digest if the shards hold it. The shards count how many of the names in `without` the checkpoint goes without, and it must go without no others. The first fix went by the list's length, and a second model found that each ended rollout in it hid a dropped name.

**Cost** Large metadata is hashed once more, and a `without` takes one more round to the shards. Both come after the gate has reopened.

**Test** `tests/cluster/test_stale_requests.py`, `test_a_repeated_commit_cannot_have_other_metadata` and `test_a_repeated_commit_cannot_name_fewer_rollouts_in_without`.
