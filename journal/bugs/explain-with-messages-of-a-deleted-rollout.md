# `explain` with messages gets 404 for a row of a kept checkpoint

**Found by** a model testing the operator's tools from outside.

**How it showed** After its rollout was deleted and a later checkpoint restored, the call was explained only without `include=messages`.

**Cause** The messages were read in the present timeline alone.

**Fix** They are read from the checkpoint if the present lacks them, and are null if that does too.

**Test** `tests/cluster/test_deleted_rollouts.py`, `test_a_kept_checkpoints_call_is_explained_with_its_messages`.
