# A client that leaves in the middle of a list makes the worker log a stack trace

**Found by** a model testing checkpoints from outside.

**How it showed** The worker's log had a traceback for each such client.

**Cause** The write's `ConnectionError` reached aiohttp.

**Fix** The list ends there.

**Cost** None.

**Test** `tests/cluster/test_listing_ends.py`, `test_a_list_whose_client_has_left_ends_quietly`.
