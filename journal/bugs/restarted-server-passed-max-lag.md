# A restarted model server's first weights passed `max_lag`

**Found by** an outside tester, a model.

**How it showed.** Groups that the first weights had drawn came with a lag of 0 in step 50.

**Cause.** A token with no version counted as one of the step in which its rollout began. That bounds nothing once a server has restarted. The verl adapter assumed the same.

**Fix.** A token has a step only if its label names one. With `max_lag`, any other runs its group again, and then stops the job with the cause. Without `max_lag`, and for verl, it counts as step 0's. Counting it so under `max_lag` too would have passed such tokens in a run's first steps.

**Test.** `tests/trainers/test_guards.py`, `test_a_restarted_server_gives_no_group_until_the_next_publish`, and `tests/trainers/test_sequences.py`.
