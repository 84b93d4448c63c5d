# Metadata with the key `rollbook.snapshots` reads back changed

**Found by** a model testing the clients from outside.

**How it showed** The key was gone, and its value was given as the checkpoint's `snapshots`.

**Cause** Such metadata was wrapped only if the commit had ids.

**Fix** It is wrapped whenever it would not read back as it is.

**Test** `tests/cluster/test_repeated_requests.py`, `test_metadata_with_the_clients_own_keys_reads_back_as_given`.
