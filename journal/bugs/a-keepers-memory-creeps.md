# A keeper's memory grew over ten million calls

**Found by** [the benchmark of age](../age.md#ten-million-calls), where it went from 125 to 175 MB.

**How it showed again.** We ran `benchmarks/age.py --steps build` at `76e86cb` with one host, one feeder and 2,000 rollouts between checkpoints, on four shared cores. The keeper had 117 MB at 0.2 million calls and 119 at 1.0 million.
It then stepped to 130, and stayed there from 1.2 to 1.6 million.

An hour's soak at `2e73d37`, on a machine with several times as much work as cores, failed for it. One keeper of three had 106, 110 and 114 MiB in the last three quarters, and the others rose almost as much. Every promise held over 480,257 replies.

**Cause.** glibc keeps the holes in its heap. Over 15 minutes at 170 calls/s, the bytes in use stayed at 38 to 41 MiB, while the free ones that it kept rose from 19 to 28.
One arena and fixed thresholds had not helped. jemalloc was flat too, but is another dependency.

**Fix.** Workers and keepers call `malloc_trim` every 10 s, except in a pause and in the crowd after one. In a run of 19 minutes, the keepers then grew by under 4 MiB from minute 8 to 18, where they had grown by 10.

**Test.** The soak. No short run shows it.
