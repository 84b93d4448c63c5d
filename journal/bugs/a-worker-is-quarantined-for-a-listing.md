# A worker is quarantined for serving a listing

**Found by** the drill at 100,000, three times while it read the ledger back with no calls running. The workers took 30 to 60 ms to answer, and the others 4 to 6. The eviction broke the listing.

**Cause.** Answers that mostly take 15 ms longer than a worker's quickest are taken for a CPU quota, unless it runs for 30% of the time. These were serving a long listing or a save, and yet were under that. We did not find out why.

**Fix.** A worker says whether it has such work, and is then slow only if its answers take 0.1 s. Raising the bar for all would bring back [checkpoints that wait for a quota](../quarantine.md).

The bar was [later raised for all](a-quarantine-costs-more-than-it-saves.md), and this rule and its test went.
