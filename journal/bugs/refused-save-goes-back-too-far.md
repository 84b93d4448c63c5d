# A refused save brings back old rollouts, and is not tried again

**Found by** two models testing the adapters and the clients from outside.

**How it showed.** After a save with a frozen host and a kill, step 3 was given step 2's very rollouts. With `keep_rollouts`, step 2's rollouts were nowhere. A
refused timed save cost a whole further period.

**Cause.** The folder got the last good file whole, with tasks that had been released since, and restoring its checkpoint undid all that came later.

**Fix.** Released tasks are left out. With `keep_rollouts` the folder gets no older checkpoint if any task has been released since. A save that fails is tried
again after 1 s, and then at doubling intervals.

**Cost.** With `keep_rollouts`, a kill before that try succeeds starts unfinished tasks again.

**Test.** `tests/trainers/test_saving.py`, `test_a_refused_save_does_not_bring_back_a_released_task` and
`test_a_refused_save_loses_no_rollout_that_is_to_be_kept` and `test_a_refused_save_is_tried_until_it_succeeds`.
