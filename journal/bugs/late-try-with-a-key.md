# A late try with a key ends its own retry, or becomes a row that nobody read

**Found by** a model checking a record of clients' requests under faults.

**How it showed.** A client timed out during a short network cut and retried on another host with the same `Idempotency-Key`. The first try then
arrived, and the waiting retry got 410, which is not retried. If it arrived after the reply had been quoted, it became a second delivered call.

**Cause.** With no retry counts, the last try to arrive was taken for the last one sent. A call with a child was never replayed.

**Fix.** A replaced try gets 503 `call_replaced`, unless the other has its key and a higher count. A key whose call has a child is replayed that call.
After a restore that also shows an older snapshot, so the calls under it are left behind until they are used.

**Cost.** A client that reuses a key for an equal request no longer gets a new sample. `Adopt` carries a count in place of a flag.

**Test.** `tests/core/test_repeats.py`, `test_a_key_alone_does_not_show_which_try_its_client_is_waiting_for` and
`test_a_late_try_with_a_key_makes_no_call_once_its_reply_has_a_child`.
