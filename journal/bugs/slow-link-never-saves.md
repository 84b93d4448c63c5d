# Nothing was saved over a slow link to S3

**Found by** a model testing archives from outside.

**How it showed.** On a faultless link of 0.5 MiB/s, six workers each put a pack of 8 MiB, all were cut off at 30 s, and the next try began from nothing.

**Cause.** The library limits a whole request to 30 s, however well it is going.

**Fix.** If a transfer runs out of time and the bucket still answers a small request, it is tried again with a limit of 480 s. The process keeps that limit for transfers.

**Cost.** On a link that has once been slow, a dead connection takes longer to notice. A bucket that hangs takes one more request to give up on.

**What failed.** Raising the limit fourfold each time. A try that is cut off still drains its socket's buffer over the link, so the try of 120 s was cut off too. The save took 316 s, and now takes 207 s (one run each).

**Test.** `tests/archives/test_outages.py`, `test_a_slow_link_to_a_bucket_gets_the_time_that_it_needs`.
