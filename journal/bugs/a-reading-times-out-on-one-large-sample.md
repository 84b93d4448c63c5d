# A reading times out on one large sample

**How it showed.** `samples` raised `Unavailable` for a rollout with 1 GB of requests, on a busy machine, and so did every retry.

**Cause.** The client's patience was renewed only by whole items, and a worker sends nothing while it builds one.

**Fix.** Any bytes renew it. The client also sends `Rollbook-Progress`, and the worker then writes an empty line or frame that often, as rows come. One that is stuck still falls silent.

**Cost.** An error after the first such sign can no longer be a status, so the client retries it until its timeout. By default that takes a sample of over 8 s.

**Rejected.** Signs for everybody, since a plain reader may decode every line. Signs by a timer, since they would hide a stuck reading.

**Test.** `test_one_item_may_take_longer_than_the_timeout_while_bytes_come` in `tests/client/test_slow_listings.py`, and the worker's side in `tests/limits/test_crowds.py`.
They replace one that read 30 rows of 5 MB with a timeout of 0.3 s. That passed once with the fix, but it rested on the machine's speed.
