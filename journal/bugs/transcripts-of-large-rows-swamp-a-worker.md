# Transcripts of large requests take a worker's memory

**Found by** the test of every route.

**How it showed.** 48 readers of a rollout with requests of 12 MiB grew a worker by 1,110 MiB.

**Cause.** Listings were bounded by their number. And such rows are small until they are decompressed.

**Fix.** A transcript takes room for its first large row, as opened. It keeps that for at most 3 s, so that a stalled reader keeps out nobody.

**Test.** `tests/limits/test_every_route.py`.
