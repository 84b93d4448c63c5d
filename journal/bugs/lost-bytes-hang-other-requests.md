# Bytes that no copy had made unrelated requests hang

**Found by** a model testing storage from outside.

**How it showed.** One late call to a rollout whose record was damaged in every copy made each later checkpoint fail, and `/healthz` was 503 on every host. Lost metadata of one old checkpoint made
the whole list fail after 12 s.

**Cause.** A leader answered damage as if it had lost the lead, so workers asked again for ever. The late call was never settled, and each pause waited for it.

**Fix.** Once every voter has answered without the bytes, the answer is final: 500 `calls_lost`, or `checkpoint_lost` for metadata. Settling a call that never arrived succeeds. Sweeps pass over that rollout.
The status names the damage, and `/healthz` stays 200.

**Cost.** None. [Deleting such a rollout](lost-rollout-cannot-be-deleted.md) came later.

**Test.** `tests/sim/test_mishap_scripts.py`, `a_record_that_no_copy_has_fails_only_its_own_requests` and `metadata_that_no_copy_has_is_said_to_be_lost`.
