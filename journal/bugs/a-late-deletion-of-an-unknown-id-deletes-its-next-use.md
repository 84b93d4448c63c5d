# A late deletion of an unknown id deletes its next use

**Found by** an outside tester, a model.

**How it showed.** A trainer deleted an id that a restore had discarded, and ran the task again under it. A copy of the deletion came after the `finish`, and took the unread sample.

**Cause.** A deletion's answer was noted only if a rollout was live, since a deleted one cannot come back. An unknown id is answered `deleted` too, and leaves no tombstone.

**Fix.** The shard says when an id is unknown, and the answer is then noted. Noting every deletion would have put a write to the control store into each.
That alone did not pass the tester's script, whose copy went to a worker that had yet to hear of the note. So a deletion with an id or a serial now reads the run first.

**Test.** `tests/cluster/test_stale_requests.py`, `test_a_late_copy_of_an_unknown_rollouts_deletion_spares_the_next_use_of_its_id`.
