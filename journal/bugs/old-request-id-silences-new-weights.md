# A `request_id` from before a restore silences the restored trainer's weights

**Found by** a model testing checkpoints from outside.

**How it showed** A trainer that derives ids from its step set the weights again after a restore, got 200, and its calls kept the old label.

**Cause** A restore put the version back and kept the ids that had set it. The ids of `prepare`, `open` and `PUT /v1/engines` outlived it too.

**Fix** A restore forgets them. A late copy is stopped by its `timeline`.

**Cost** None.

**Test** `tests/cluster/test_stale_requests.py`, `test_a_request_id_counts_only_in_its_own_timeline`.
