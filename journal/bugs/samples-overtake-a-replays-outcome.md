# Samples overtake the outcome of a replay

**Found by** the simulator, with seed 1090032353.

**How it showed.** An agent from an older snapshot was replayed a reply by its key, and its rollout was finished. Samples that were read at that moment had the reply as `left_behind`, and later ones trained on it.

**Cause.** Such a request leaves the call behind until the replay is taken. A request for samples waited only for sends of calls that were not yet delivered.

**Fix.** It also waits for the send of a delivered call that is left out.

**Cost.** That request can wait for one more send, within the same limit.

**What failed.** Nothing.

**Test.** `tests/core/test_restored_agents.py`, `test_samples_wait_for_a_replay_that_would_bring_its_call_back`.
