# A resume inside a TRL batch trains on some rollouts twice

**Found by** a model testing the trainer adapters from outside.

**How it showed.** With an agent that drew from torch's generator, 5 of 16 rollouts were trained on twice and 5 never.

**Cause.** The shuffle was seeded before the agents ran, and on a resume they do not run.

**Fix.** It is seeded once the batch has been made and scored.

**Cost.** None.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_resumes_inside_a_batch_with_its_shuffle_and_no_rollout_of_unknown_old_logprobs`.
