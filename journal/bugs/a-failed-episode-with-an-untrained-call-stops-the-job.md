# A failed episode with an untrained call stops the job

**Found by** an outside tester, a model. No release had it.

**How it showed.** With `exit_codes=None`, a command asked a user simulator, then the policy, and exited with 1. It was drawn again, and the third such try stopped the job.

**Cause.** The check that a rollout trains on some reply excused the policy's unread reply, but not the simulator's beside it.

**Fix.** A failed command that has asked the trained model is excused both.

**Test.** `tests/trainers/test_in_sandbox.py`, `test_a_command_that_fails_is_judged_though_it_has_also_asked_an_untrained_model`.
