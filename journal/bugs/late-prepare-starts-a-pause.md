# A late copy of `prepare` starts a pause that nobody ends

**Found by** a model's independent check of the promises.

**How it showed** Once its name had been tried again or deleted, a late `prepare` made calls wait 28 s, and a late `open` had checkpoints refused as
`busy`. A `prepare` with an id also joined an attempt that had begun with none.

**Cause** The id was kept only in the name's latest record.

**Fix** The run's record keeps digests of the timeline's last 64 ids, and a known one is refused as `request_spent`. An id joins only its own attempt. One
that was only turned away from another's attempt of the same name has made none, and [may be used again](late-copy-of-a-busy-prepare.md).

**Cost** Up to 640 bytes in the run's record.

**Failed attempts** The answer was first an error. The simulator showed that a trainer's own retry can get it, and a trainer expects a refusal.

**Test** `tests/cluster/test_stale_requests.py`, `test_a_late_copy_begins_no_attempt` and
`test_a_request_with_an_id_does_not_join_an_attempt_that_had_none`.
