# Small requests that name one large history fill the keepers' memory

**Found by** a model testing limits from outside.

**How it showed.** 160 requests of 120 bytes named 20 MiB of images with `previous_response_id`. Keepers grew to 3 to 5 GiB, other rollouts waited 14 to 17 s,
and a checkpoint was refused.

**Cause.** Each request had the shard read and send the whole history in one answer, and asked again every 2 s. The worker took room for it only afterwards.

**Fix.** A history comes in pages of 2 MiB, newest first, so a command's cost does not grow with it. On each worker a rollout has one such read under way, and
its requests that wait for the same history share the next. One that waits 10 s gets `rollout_busy`.

**Cost.** A round trip for each 2 MiB or 1,000 calls of a history. The answer to `ReadAncestry` changed. A history over the limit is refused once that much has
been read.

**Test.** `tests/limits/test_pasts.py`, `test_a_history_comes_in_pages` and `test_a_crowd_reads_each_history_once_and_one_at_a_time`.
