# slime's and verl's reward functions score a side call

**Found by** a model testing the trainer adapters from outside.

**How it showed.** An agent asked for a title just after its final answer. The reward function got the title, so a right answer got 0.

**Cause.** The adapters score the last sample, and samples are in the order of their last calls' arrival.

**Fix.** The runner puts the sample that trains on `last_call` last.

**Cost.** None.

**Test.** `tests/trainers/test_runner.py`, `test_the_last_sample_is_that_of_the_last_call_though_a_side_call_came_later`.
