# Side calls with an example in their prompt are dropped after a restore

**Found by** a model testing the core from outside.

**How it showed.** The restored agent's first side call left all earlier ones behind, if they began with the same few-shot example.

**Cause.** Only a call with no assistant turn counted as a thread's first.

**Fix.** So does one that quotes no reply of the rollout.

**Cost.** One pass over a rollout's calls at its restore.

**Test.** `tests/core/test_quotes.py`, `test_side_calls_that_begin_with_an_example_stay_like_any_others`.
