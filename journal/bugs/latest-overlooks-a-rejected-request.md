# "latest" overlooks a request that a worker rejected

**Found by** a model testing the ledger from outside.

**How it showed.** An agent gave up a reply, sent an invalid request, and exited. `"latest"` named that reply.

**Cause.** The worker answered 400 by itself, so no shard knew that the agent had asked again.

**Fix.** Before a 400 or 413 for a body that it has begun to read, the worker tells the shard. That keeps one note after each call, if the sender is that call's, and `"latest"` then gets 409. A 404 for an unknown model is not noted, since some agents get one for every title.

**Cost.** Such a refusal waits for the shard, for at most 3 s, and is given unnoted after that. An agent that did read its last reply needs its id as `last_call`.

**Test.** `tests/cluster/test_latest.py` and `tests/core/test_named_agents.py`.
