# A late leader's copy stopped while it folded its book

**Found by** [the drill at 100,000](../filling-a-copy.md#what-stands-in-the-way), where two takeovers stopped a copy for 5 s.

**Cause.** A leader that wakes up deposed has entries that nobody got, and its book has taken them in. So it cut its log, and folded the whole last segment afresh before it answered its new leader.
At that size this takes seconds. After 5 s the new leader dropped it, and if it was the only other copy, every call waited.

**Fix.** The copy cuts its log and follows at once. It checks, syncs and answers for new entries as ever, and its book catches up behind them, a piece in each turn of the loop.
Until then it is not ready, answers no survey and does not stand. If a bug stops that fold, the copy starts again as one that has lost data, as it did before.

| Not chosen | Why |
| --- | --- |
| Undoing the entries | Each fact would need an inverse, or each call a copy of its rollout |
| A second book that has only what is confirmed | Every leader would fold twice |
| Taking the new leader's book | Packing it would stop that leader |
| Shorter segments | Snapshots would cost more all the time, and the fold would still grow with the book |

**What is left.** The fold takes as long as it did. If the new leader is lost meanwhile, the next takeover waits for it.
For those seconds the copy answers for entries that it has not folded, so a bug that trips only followers is not kept from being confirmed.

**Test.** `sim/test_late_leaders.py`, with a fold of 10 s. The drill at that size was not run again for this.
A quick machine does not show the 5 s. In `benchmarks/steady_keepers.py --freezes 3`, the copy counted again after 0.96, 0.03 and 0.04 s before, and 0.04, 0.41 and 0.34 s after. Not every freeze leaves entries to drop.
