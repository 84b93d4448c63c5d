# verl drops a prompt whose reward function raises

**Found by** a model testing the trainer adapters from outside.

**How it showed.** In `colocate_async` the job took the next prompt, and ended well without that one.

**Cause.** The adapter caught only the agent loop's errors, and verl scores after that loop.

**Fix.** It catches around both. The prompt stays running, and the job stops with the error.

**Cost.** A reward function that raises now and then stops the job.

**Test.** `tests/trainers/test_real_trainers.py`, `test_verl_stops_if_its_reward_function_raises`.
