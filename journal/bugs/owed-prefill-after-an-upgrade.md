# After an upgrade from 0.2.0, the owed reply of an agent that prefills is generated afresh

**Found by** a model testing upgrades from outside.

**How it showed.** The restored agent's repeat got a new call, and the held one stayed `owed`.

**Cause.** 0.2.0 stored the link of a prefill as `no_match`. This release resolves it, and took the difference to mean that the held call was another
client's.

**Fix.** A call from the restored checkpoint is replayed whatever its link was.

**Cost.** The replayed call keeps its unresolved link.

**Test.** `tests/core/test_restored_agents.py`, `test_a_reply_is_still_owed_to_a_request_that_an_earlier_release_could_not_link`.
