# A request that counts as unanswered hides that the agent went another way

**Found by** a model testing the core from outside.

**How it showed.** An unread reply was trained on if the restored agent's request equalled one that had been given up before it, or was retried in the pause of a checkpoint that was then restored.

**Cause.** The fix for repeats of open requests took every abandoned request for unanswered, and marked only the first try of one that went another way.

**Fix.** A request that had failed is forgotten once a later call quotes the same reply, and the retries of a diverging request diverge too.

**Cost.** A thread that was waiting to retry leaves a later, unproven sibling behind, until that is quoted or acked.

**Test.** `tests/core/test_restored_agents.py`, `test_a_request_that_was_given_up_before_the_unread_one_goes_another_way` and `test_a_request_that_went_another_way_in_a_pause_does_so_again`.
