# A replay is not noted if the next request overtakes its acknowledgement

**Found by** a model checking a record of clients' requests.

**How it showed.** A restored agent read a replayed reply and went on from it in a pruned history. In 1 to 4 of 40 rollouts it stayed `superseded`, by a call that was never delivered.

**Cause.** The quote ended the call's time as inherited, and a replay was noted only for an inherited call.

**Fix.** It is noted for any call that came from the checkpoint.

**Cost.** None.

**Test.** `tests/core/test_changed_histories.py`, `test_a_replay_counts_though_the_next_request_overtakes_its_acknowledgement`.
