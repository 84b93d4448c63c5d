# A hung rank of a model server is never noticed

**Found by** a model listing known bugs.

**How it showed.** Its calls wait for their clients' timeouts, while the server's other ranks reply. The same holds for one server behind a router.

**Cause.** Replies are not streamed, so a worker sees the same with a hung rank as with long generations: some calls silent, and others answered.

**Fix.** None. Name each rank as a server of its own.

**Cost.** None.

**What failed.** On paper only. A time limit would train on short replies.

**Test.** `tests/engines/test_waits.py`, `test_calls_leave_a_server_whose_other_ranks_go_on_replying`, which is expected to fail.
