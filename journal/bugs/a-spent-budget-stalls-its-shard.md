# A long rollout past its budget stalls its shard

**Found by** a model testing the limits from outside.

**How it showed.** 400 requests to a rollout that had spent its budget in 8,000 calls took 16 s of the keepers' CPU, and a checkpoint was refused. 400 prefills held other rollouts for 4.8 s.

**Cause.** Each refusal, and each prefill, looked at every call of the rollout.

**Fix.** The rollout's index keeps what counts against its budget, and its calls by parent and last turns.

**Test.** `tests/core/test_settings.py` and `tests/core/test_links.py`, `test_..._without_a_look_at_every_call`.
