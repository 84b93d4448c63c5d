# "latest" overlooks a request that a worker rejected

**Found by** a model testing the ledger from outside.

**How it showed.** An agent gave up a reply, sent an invalid request, and exited. `"latest"` named that reply.

**Cause.** The worker answered 400 by itself, so no shard knew that the agent had asked again.

**Built, and undone.** Before a 400 or 413, the worker told the shard, and `"latest"` then got 409. Testers showed two plain runs that this broke. An agent sent its reply back with a tool's output that was too large, so it lost that reply, and its job stopped.
Another's side request was rejected while its last call was generating.

**Still open.** A worker cannot read what such a request quotes. And one that quotes nothing may be a side request of an agent that did read its reply. So any refusal takes a last reply from some plain agent.

**Test.** `tests/cluster/test_latest.py` has both runs. This one is expected to fail.
