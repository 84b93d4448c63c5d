# The client refuses `msgspec.Raw` in metadata, and drops a block's `None`

**Found by** a model comparing the client with the last release's.

**How it showed.** `msgspec.Raw` raised `TypeError`, and a block that set its `metadata` to `None` read back `{}`.

**Cause.** The encoder that refuses NaN did not know `Raw`. A block passed its decoded metadata to `commit`, where `None` means that none is given.

**Fix.** `Raw` is decoded, and a block passes `None` as an encoded null.

**Cost.** `Raw` is parsed and encoded again.

**Test.** `tests/client/test_client.py`, `test_metadata_may_hold_json_that_is_already_encoded` and `test_a_block_whose_metadata_is_set_to_none_commits_null`.
