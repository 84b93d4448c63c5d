# SIGTERM to a verl job saves no rollout

**Found by** an outside tester, a model.

**How it showed.** 0 of 4 rollouts under way were saved.

**Cause.** The runner is in a Ray actor, and Ray's handler in the job's own process ends every actor at once.

**Fix.** That process asks the actor for its last save, and only then runs Ray's handler. A signal to all of Ray's processes still ends the actor first:
to survive it, the runner would have to move out of Ray.

**Cost.** None.

**Test.** `tests/trainers/test_real_trainers.py`, `test_an_adapters_sandboxes_go_on_in_the_next_job`.
