# A keeper's memory grew over ten million calls

**Found by** [the benchmark of age](../age.md#ten-million-calls), where it went from 125 to 175 MB.

**How it showed again.** We ran `benchmarks/age.py --steps build` at `76e86cb` with one host, one feeder and 2,000 rollouts between checkpoints, on four shared cores. The keeper had 117 MB at 0.2 million calls and 119 at 1.0 million.
It then stepped to 130, and stayed there from 1.2 to 1.6 million.

An hour's soak at `2e73d37`, on a machine with several times as much work as cores, failed for it. One keeper of three had 106, 110 and 114 MiB in the last three quarters, and the others rose almost as much. Every promise held over 480,257 replies.

**Cause.** Not found. A step with flat stretches on both sides looks like a peak that the allocator keeps, and not like a leak for each call, but this run is too short to show that.

**Fix.** None.

**Test.** None, since no short run shows it.
