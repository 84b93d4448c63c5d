# A task whose ending met an outage fails for ever

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** Starting its key again gave the same old `Unavailable`.

**Cause.** `start` awaited the failed task again.

**Fix.** Only the agent's own failure is final. After any other, `start` goes on from the task's outcome.

**Test.** `tests/trainers/test_resumes.py`, `test_a_task_that_an_outage_failed_goes_on_when_it_is_started_again`.
