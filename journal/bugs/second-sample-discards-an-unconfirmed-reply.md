# A restored agent's second sample discards its first, and the agent gets 410

**Found by** a model testing the core from outside.

**How it showed.** An agent with no keys read a sample whose acknowledgement was lost, so the checkpoint named it as unconfirmed. Restored, it drew a second sample, chose the first,
and got 410 `discarded_history`.

**Cause.** An equal request with no key is taken to show that the restored agent lacks the unconfirmed reply.

**Still open, with no fix possible.** If the restored agent does lack it and asks again, and an old agent then quotes it, the cluster gets the same requests. Serving that quote would
bring an uncommitted call back and train on it. So would replaying the reply. The 410 ends a rollout, and records nothing wrong. Keys tell the two apart.

**Test.** `tests/core/test_lookalikes.py`, `test_only_an_old_agent_is_refused_an_unconfirmed_reply_whose_request_was_repeated`, has both runs.
