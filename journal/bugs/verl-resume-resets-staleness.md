# After a resume, verl trains on rollouts past its staleness limit

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With a limit of 2, step 5 trained on samples of weights 0.

**Cause.** verl counts a reissued prompt's age anew, since it expects a fresh start.

**Fix.** The adapter puts the age back on each prompt that has a restored rollout.

**Cost.** None.

**What failed.** At first the ages were put back after the prompts had gone to the workers. A worker that had read a tag by then wrote the new age back.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_goes_on_with_rollouts_that_span_its_steps`.
