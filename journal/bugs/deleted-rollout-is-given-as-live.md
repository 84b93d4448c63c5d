# A deleted rollout is given as live

**Found by** a model comparing the manual's pages.

**How it showed.** The last line of a listing of samples gave a deleted rollout's `state` as `live`, so a reader could wait for it for ever.

**Cause.** The state was read from the rollout's ending, which a deletion hides.

**Fix.** A shard's outline says whether the rollout is deleted, and the state is then `deleted`, as in the answer to the deletion.

**Cost.** One more field between hosts.

**Test.** `tests/cluster/test_following.py`, `test_a_deleted_rollout_is_not_given_as_live`.
