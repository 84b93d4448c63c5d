# slime distils a sample from another sample's teacher logprobs

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** Four of eight samples had the logprobs of other tokens.

**Cause.** slime carries the teacher's answer in `reward`, and the adapter copied the last sample's to all.

**Fix.** With that teacher, each sample is scored by itself. The agent's reward is in its metadata.

A second tester broke the first fix. It also dropped the agent's reward in an evaluation.

**Test.** `tests/trainers/test_slime.py`, `test_a_teacher_scores_each_sample_on_its_own_tokens`.
