# A second try gets the sampling settings as the first left them

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** An agent popped the temperature, and its second try sampled at 1.0 in place of 0.6.

**Cause.** All tries shared one dictionary.

**Fix.** Each gets a deep copy.

**Test.** `tests/trainers/test_resumes.py`, `test_each_try_gets_the_trainers_own_sampling`.
