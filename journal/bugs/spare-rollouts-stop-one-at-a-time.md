# slime's spare rollouts stop one at a time

**Found by** a model testing the trainer adapters from outside.

**How it showed.** Stopping 60 agents whose clean-up took 1 s each took 61 s, in which the rest went on calling the model.

**Cause.** A release waited for its agents under the lock that every release and save needs. slime's releases also shared a small pool of threads.

**Fix.** Only the cancelling is under the lock, and each of slime's releases has a thread. The 60 were then all stopped within 0.6 s of one another.

**Cost.** A thread for each rollout that is being released.

**Test.** `tests/trainers/test_runner.py`, `test_a_slow_clean_up_holds_up_no_other_release_and_no_save`.
