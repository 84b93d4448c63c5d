# Metadata with its keys in another order counted as changed

**Found by** a model reading the code, and then shown on a real cluster.

**How it showed.** A commit with no id was refused as `uncut`, and later succeeded. A repeat with the same metadata in another order got 409 `metadata_changed`, which tells the trainer to take another checkpoint.

**Cause.** The [check for a late copy](refused-restore-or-commit-acts-late.md) compared digests of the bytes.

**Fix.** Before that answer is given, the stored metadata is read, and the two are compared as values.

**Cost.** Only such a repeat parses its metadata. One with over 750,000 brackets or 2,000,000 commas is still compared by its bytes.

**Test.** `tests/cluster/test_stale_requests.py`: `test_metadata_with_its_keys_in_another_order_has_not_changed`.
