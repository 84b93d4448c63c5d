# After a resume inside a batch, TRL takes old rollouts for on-policy

**Found by** a model testing the trainer adapters from outside.

**How it showed.** Old logprobs were up to 1.85 a token from an unkilled job's, and a log ratio of 7.3 became 0.

**Cause.** TRL scores a batch with the present weights, and the adapter gave it rollouts of older ones.

**Fix.** A checkpoint inside a batch has that batch's old logprobs, by rollout, and a resume puts them back.

**Cost.** 4 bytes for each token of the batch. A checkpoint from an earlier release lacks them, so that batch's rollouts are made again, as TRL itself would.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_on_two_ranks_repeats_a_step_of_a_later_shuffled_epoch_exactly` and
`test_trl_resumes_inside_a_batch_with_its_shuffle_and_no_rollout_of_unknown_old_logprobs`.
