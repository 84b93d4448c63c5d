# The simulator blames a trainer's read of a row that a disaster destroyed

**Found by** the simulator, in 1 of 6,000 seeds.

**How it showed.** A disaster flipped a bit in a row of a cluster with one host. The trainer listed a checkpoint's rows and got 500 `calls_lost`, which is right, and the run failed.

**Cause.** The oracle allowed that error to calls, and not to the trainer.

**Fix.** It allows it to both on the same terms: there was a disaster, and one entry of that shard is damaged in every copy. The trainer asks again, and the run ends as a stall.

**Test.** Seed 1071002595, which failed before this change and passes with it.
