# TRL skips and repeats prompts after a short step, in a stream, or in a second `train()`

**Found by** two models testing the adapters and the clients from outside.

**How it showed.** Prompts had 2 to 6 rows in place of 4 after a resume in the second epoch, and 1 or 4 in place of 2 after a second `train()` in one process.

**Cause.** TRL takes every step to have been a full one, and keeps an earlier call's count and batch. transformers takes a stream to be in its first epoch.

**Fix.** The adapter counts passes from the epoch and the place in it, saves that place for a stream, and resets the count and the batch in `train`.

**Cost.** A small file in each checkpoint, `rollbook-trl.msgpack`. A stream's checkpoint from an earlier release resumes as it did.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_trains_again_in_one_process_from_the_second_pass_over_a_stream`. Also
`test_trl_on_two_ranks_repeats_a_step_of_a_later_shuffled_epoch_exactly`.
