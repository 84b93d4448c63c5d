# A roll drops a `without` that is an iterator

**Found by** a model testing the clients from outside.

**How it showed** With `roll.without = filter(...)`, the rollout was committed as live, with no snapshot id.

**Cause** The roll read it twice.

**Fix** The block makes it a list before it commits.

**Test** `tests/cluster/test_rolling_client.py`, `test_without_may_be_an_iterator`.
