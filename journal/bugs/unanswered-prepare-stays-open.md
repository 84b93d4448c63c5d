# A `prepare` or `open` whose answer is lost stays open

**Found by** a model reading the client.

**How it showed.** A `with` block raised `Unavailable` without running. Its pause stayed until the limit, and its roll had the next checkpoints refused as `busy`.

**Cause.** Only a cancelled block took its request back.

**Fix.** A block that gets `Unavailable` does so too. If that fails as well, the client's next attempt that is refused as `busy` repeats the earlier request,
whose id shows that the open attempt is its own, and aborts it.

**Cost.** A block may take 10 s longer to raise. A client that never comes back still leaves the attempt to its limit.

**Test.** `tests/cluster/test_stale_requests.py`, `test_a_beginning_whose_answer_was_lost_does_not_block_the_next`.
