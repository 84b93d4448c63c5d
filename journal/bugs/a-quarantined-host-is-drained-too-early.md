# A quarantined host was called drained before its transcripts had moved

**Found by** an outside tester, a model.

**How it showed.** In one run of three, `host drain` returned, the operator stopped the node, and `remove` refused.

**Cause.** A host with no worker in the roster passed for dead.

**Fix.** The drain and `remove` now ask one question. If a quarantined host is dead, the drain waits until an operator releases it, and says so.

**Test.** `archives/test_released.py`: `test_a_host_that_may_still_run_is_not_drained_while_it_has_transcripts` and `test_a_drained_host_has_handed_its_transcripts_to_the_others`.
