# A late copy of a deletion or a host change acts again, despite its `request_id`

**Found by** a model reading the code.

**How it showed.** A copy of a deletion removed the next checkpoint of that name, and a copy of a `drain` drained a host that had been added back.

**Cause.** These requests accepted a `request_id` and ignored it.

**Fix.** The run's record keeps digests of the last 64, even of those that changed nothing. A deletion is noted just before its answer, so a repeat can finish
a batch. The Python client sends an id. Deleting a rollout needs one only [if it is refused](refused-request-acts-late.md), since its id cannot be used again in that timeline.

**Cost.** One more write to the control store for each deletion with an id, and up to 640 bytes in the run's record.

**Test.** `tests/cluster/test_stale_requests.py`, `test_a_late_copy_of_a_deletion_spares_the_next_use_of_the_name` and
`test_a_late_copy_of_a_host_change_undoes_no_later_one`.
