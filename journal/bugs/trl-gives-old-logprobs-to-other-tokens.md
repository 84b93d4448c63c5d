# TRL gives a rollout the old logprobs of an ending that was lost

**Found by** a model testing the adapters' new fixes from outside.

**How it showed.** A batch spanned two steps, and the resume fell back on an earlier save. The same rollouts got other endings.

**Cause.** Old logprobs were kept by the rollout's id alone.

**Fix.** They are kept by its tokens' digest too.

**Cost.** `rollbook-trl.msgpack` is at format 2. Format 1 is still read.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_scores_a_rollout_afresh_if_it_went_on_from_an_earlier_save`.
