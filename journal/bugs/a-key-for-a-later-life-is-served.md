# A key for a later life is served, and outlives the rewind

**Found by** a model testing the clients from outside.

**How it showed.** An agent was started with a key for life 2 while its rollout was in life 1. After the rewind it ran on beside the new agent.

**Cause.** Any key that was not the present life's was taken for an older one, as a memory image has.

**Fix.** A key for a later life of this timeline gets 401, which names both lives.

**Test.** `tests/core/test_rewind.py`, `test_a_key_for_a_later_life_is_refused_until_that_life`.
