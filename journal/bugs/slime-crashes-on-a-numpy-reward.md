# slime crashes on a NumPy reward

**Found by** an outside tester, a model.

**How it showed.** A reward of type `int64` raised in `normalise_rewards`, after the step's rollouts.

**Cause.** `statistics.stdev` takes only Python's own numbers.

**Fix.** Each reward is made a float. One that is not finite stops the job, and the error names its sample.

**Cost.** None.

**Test.** `tests/trainers/test_slime.py`, `test_a_reward_may_be_any_finite_number`.
