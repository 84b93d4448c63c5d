# A replaced job paused the model servers and loaded its weights

**Found by** an outside tester, a model.

**How it showed.** A frozen job woke, and left the servers paused. Its successor hung.

**Cause.** `publish` asked the cluster nothing until after the load.

**Fix.** It asks whose the cluster is before each round of requests and before the load. A job that stands still inside one of those steps is a known issue.

**Test.** `tests/trainers/test_guards.py`, `test_a_job_that_has_been_replaced_takes_no_further_step_on_the_servers`.
