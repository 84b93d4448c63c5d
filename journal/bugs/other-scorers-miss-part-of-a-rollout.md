# verl's teacher and colocated reward model, and slime's evaluations, score the wrong thing

**Found by** a model reading the trainers' sources. Each was then shown in a test: verl's with its real worker and stand-ins for the models, and slime's with stand-ins.

**How it showed.** A rollout with two samples reached verl's queue with no teacher's logprobs. A colocated reward model was let replace an agent's reward. An evaluation
with a reward function of its own got the job's.

**Cause.** verl asks its teacher only about a rollout's last sample, and its colocated reward model writes a score for every row. slime heeds a sample's own function only
when a generate function returns no list.

**Fix.** The adapter asks the teacher about the other samples, and uses a sample's own reward function. The colocated model stops the job at a rollout that it would score wrongly.
It is not refused at the start, since with no agent's reward it is right under GRPO.

**Cost.** Such a job needs a resource pool for its reward model. No real teacher or reward model was run.

**What failed.** At first the evaluation's function was tried with a list, as the job's is. slime only ever gives it one sample, and a tester's functions that checked
their argument, or caught their own errors, stopped the job. It now gets the one sample.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verls_other_scorers_cover_a_whole_rollout_or_stop_the_job`; `tests/trainers/test_slime.py`,
`test_an_evaluations_own_reward_function_comes_before_the_jobs`.
