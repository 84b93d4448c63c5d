# A snapshot function that is not async delays `set_weights`, so calls get the old version

**Found by** a model testing the trainer adapters from outside.

**How it showed.** During a timed roll of snapshots that blocked for 12 s each, `set_weights` took 24 s. Agents in threads went on meanwhile, and 101 of their 255 later calls had the old version.

**Cause.** The request went through the agents' loop, which such a snapshot stops. So did that of `set_engines`.

**Fix.** Both have a loop of their own. In the same story `set_weights` took 0.01 s, and no later call had the old version.

**Cost.** A thread for each such request.

**Test.** `tests/trainers/test_saving.py`, `test_new_weights_and_engines_wait_for_no_plain_snapshot`.
