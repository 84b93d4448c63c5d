# A request id from before a restore silences the restored trainer's request about a rollout

**Found by** a model testing checkpoints from outside.

**How it showed.** A trainer derived the `request_id` of `finish` from the rollout's name. After a restore its `finish` answered 200 and did nothing,
and the rollout never ended.

**Cause.** The ids were kept beside a rollout's branches, so a restore undid the effect and kept the id.

**Fix.** A rollout keeps the timeline of its ids, and they count in no other.

**Cost.** One field in a rollout's record.

**Test.** `tests/core/test_restored_agents.py`, `test_a_request_id_counts_only_in_its_own_timeline`.
