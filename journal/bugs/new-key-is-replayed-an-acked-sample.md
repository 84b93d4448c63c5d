# After a restore, a new key is replayed a sample that was acked

**Found by** a model testing the core from outside.

**How it showed.** An agent drew two samples with their own keys, and the trainer acked the second. After a restore, the third key got the second sample again.

**Cause.** A restored agent may have lost its keys, so any key was replayed a restored call that had no child.

**Fix.** An ack says that the agent has the reply, so such a call goes to no other key.

**Cost.** None.

**Test.** `tests/core/test_restored_agents.py`, `test_a_new_key_is_not_replayed_a_sample_that_the_checkpoint_has_as_acked`.
