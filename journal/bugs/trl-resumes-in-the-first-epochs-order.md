# TRL on several ranks resumes a later epoch in the wrong order

**Found by** a model testing the trainer adapters from outside.

**How it showed.** Of 12 prompts, four were trained on twice in epoch 2, and four never.

**Cause.** accelerate's skipping loader puts the sampler where `set_epoch` does not reach.

**Fix.** The adapter sets the epoch before the loader is wrapped.

**Cost.** The `trl` extra needs transformers 5.27 or later, whose methods it overrides.

**Test.** `tests/trainers/test_real_trainers.py`, `test_trl_on_two_ranks_repeats_a_step_of_a_later_shuffled_epoch_exactly`.
