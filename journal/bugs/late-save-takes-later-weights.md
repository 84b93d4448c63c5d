# A late save takes rollouts of weights that a resume discards

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** `save` of step 1 came after `set_weights(2)`. After a kill, four rollouts of the lost weights were trained on as the new step 2's.

**Cause.** `set_weights` marked only the folder of that moment as outdated.

**Fix.** The runner remembers the engines' step, and each cut notes it. A folder gets no cut of later weights than its own.

A second tester broke the first fix. It kept the highest step for the whole runner, so a second `train` saved nothing. Only the tasks of that time now keep it.

**Test.** `tests/trainers/test_resumes.py`, `test_a_late_save_has_no_rollout_of_later_weights`.
