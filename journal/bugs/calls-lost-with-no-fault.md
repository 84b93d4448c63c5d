# Two calls got `ledger_lost` with no fault

**Found by** [a drill](../drill-seen.md) on an overloaded machine, in its first ten seconds. Both succeeded on their retry, and the hosts' logs were not kept.

**Cause.** An arrival is answered once two voters have it in memory. A leader dropped a silent voter as soon as the other had all that was on disk. If the dropped one alone had the arrival, the other could then take over without it.
A script shows that with freezes alone. That it is what those two calls met is an inference: we found no other way.

**Failed attempts.** No call got that answer in 149 random seeds with only freezes, slow disks and delayed messages, or in two real drills on four cores. It needs both followers silent within half a second of an arrival, and equal on disk.

**Fix.** A voter goes only once the one that stays has every arrival that was answered. Of two silent voters that are equal on disk, the one that lacks arrivals goes.
If the one that stays is silent too, and has more on disk but less in memory, an arrival can still be lost. Waiting for it could stall the shard for good, and the loss costs one retry.

**Test.** `sim/test_stalled_shard.py`.
