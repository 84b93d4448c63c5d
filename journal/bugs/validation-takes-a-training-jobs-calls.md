# A validation job takes a training job's calls

**Found by** an outside tester, a model.

**How it showed.** A verl job with `val_only`, in a running job's directory, pointed the cluster at its own servers. The training job learned from 4 of 4 replies of
those, and exited 0. By the code, TRL's `evaluate` in a second process and slime's `--num-rollout 0` did the same.

**Cause.** A claim bears the directory's name, and a process with the same name gets in unasked, as a restarted job must.

**Fix.** An evaluation outside training claims under a name of its own, which follows the directory's job. The holder is then asked, so whichever comes second
is refused, and either gets in after the other was killed. A directory of its own would have left a killed evaluation's claim in the way of the resume.
verl's trainer also checks the cluster's servers once it has a step's samples, since `take_over` gets past a claim. `val_only` without `val_before_train`,
with which verl trains, now counts as training.

**Cost.** One request in each of verl's steps. After a kill, the other kind of job waits 5 s for the claim.

**Test.** `tests/trainers/test_adapter_runner.py`, and `tests/trainers/test_real_trainers.py`, `test_an_evaluation_leaves_a_training_jobs_servers_and_weights_alone`
and `test_verl_stops_before_it_learns_from_a_server_that_another_job_has_named`.
