# A repeated commit erases its snapshot ids or its metadata

**Found by** a model testing the clients from outside.

**How it showed** After `Unavailable`, `commit(name, metadata=...)` committed with no snapshot ids, and `commit(name, snapshots=...)` with no metadata.

**Cause** Both were packed into one field before the repeat was merged with the first try.

**Fix** The arguments are kept apart, and packed last. A repeat may leave one out, but not change it. See [Repeating a request](../repeating-a-request.md).

**Cost** A repeat can no longer take back its `without`. Abort instead.

**Test** `tests/cluster/test_repeated_requests.py`, `test_a_repeated_commit_has_all_that_the_first_had`.
