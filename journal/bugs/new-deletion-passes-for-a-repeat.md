# A new deletion is taken for a repeat

**Found by** a model testing the fix for repeated requests from outside.

**How it showed** The answer to `delete_checkpoints` was lost. The same client took that name again and deleted it, and it was kept as `other_attempt`.

**Cause** A new attempt made the client forget an unanswered single deletion, but not a batch.

**Fix** It forgets both.

**Test** `tests/cluster/test_repeated_requests.py`, `test_deleting_a_checkpoint_that_the_client_took_since_is_no_repeat`.
