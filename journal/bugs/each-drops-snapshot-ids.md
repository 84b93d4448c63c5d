# `each` drops a snapshot's id that is not a string

**Found by** a model testing the clients from outside.

**How it showed** A snapshot function returned a pair of ids. The roll committed with none, and with nothing in `without` or `failures`.

**Cause** Only strings, paths, UUIDs and integers were taken for ids.

**Fix** Everything is kept but None, a bool and a finished process. Tuples, lists and dicts become JSON.

**Test** `tests/cluster/test_rolling_client.py`, `test_whatever_a_snapshot_returns_is_kept_as_a_string`.
