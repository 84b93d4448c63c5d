# Bugs found by reading

A second model read the protocol for what random faults would miss, and reproduced each finding with a script. None was
in the quorum rules or the barrier. They were in what surrounds them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `rollbook recover`, 19 keeper crashes in 22 s | A surviving worker kept settling a send whose permission the recovery had lost. That was checked as an invariant, so it stopped each leader in turn | Such a call is abandoned as `ledger_lost`. What a peer says is input, not an invariant |
| One cut link between two hosts refused 4 of 4 checkpoints, each after closing the gate for 8 s | Witnesses vouched for both sides, so nothing was fenced or replaced, and a send could never be settled. The simulator healed everything before it demanded progress | A request that gets no answer goes through a third host's keeper. The watchdog's second opinion became the same message |
| A live retry got 410 | Its original, with the same `Idempotency-Key`, had waited in a stalled worker's socket and arrived second | A worker looks at the socket before the arrival |
| A listing could have empty replies, and still end properly | A leader deposed while reading a page was refolding its log, and took every row for one in memory | It answers only if it still leads after the reads |
| A recovered shard could not be taken over again | The damaged copy's floor stayed in memory | Catching up clears it |
| A 3 MB request froze a worker until it was fenced | Fingerprinting was quadratic in the number of blocks | Linear now |
| Memory grew for as long as a shard was stalled | Each failed call stays until the shard hears of it, and SDKs retry | With 16 overdue, new calls for that shard are refused at once |
| A page of 1,000 rows took 2.4 s on a busy keeper, past its timeout | Rows were read one after another | 32 at a time |

For the cut link, the smaller fix was for the stuck worker to fence itself. That was only argued: it turns every such
send into a doubt, and the worker would rejoin and meet the same link.

## A retry that overtakes its original

This took three tries. Looking at the socket first covers an original whose client has closed. The fault matrix then met
one whose socket stayed open, both requests having waited for a failover. Comparing retry counts fixed that, and the
simulator failed at once (seed 3909): a loop around the SDK starts again at 0 with the same key, and is no older. A count
of 0 now loses only if it also reached its worker first, which the leader works out from how long each has been asking.
A [fourth try](overtaking.md) dropped that clock.

## Where rolls, adoption, receipts and prefills meet

These were built side by side, and each was tested mostly alone. A model that had written none of them read them together, and showed each finding with a test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A leader's book differed from its log, and so from every follower's | A receipt rode on a retry that had to wait for an earlier send. The leader logged nothing for the answer `Wait`, which until then had never come with facts, but the receipt's were already in its book | An entry with facts is logged whatever the answer is |
| After a restore, one request stopped the shard's leader. Others proved a reply that no client had, lost an owed one, or got 410 `discarded_history` | The model had added nothing to a prefill, so the request was also an exact quote of its own call. The shard discarded that unconfirmed call as asked again, and then proved it as quoted | A call is no parent of an equal request, or of one that ends at a prefill to which it added nothing. Its grave keeps no echo of that history |

The simulator's agents now send receipts, and the oracle knows what one proves. The first 600 seeds with that habit did not find the first bug, which needs parallel
calls and a send that lasts, so it has a script. Their one failure was the simulator's own: a second cluster kept the first one's receipts from a timeline of the same number.

Two more sweeps had 1,000 seeds each. The ordinary one passed. The other gave every seed receipts, restores, parallel calls and dropped connections, and half of them rolls.
It failed once (seed 3826), because the oracle demanded an adoption that is not promised. A keyless retry came 4 ms before its call was known to be abandoned, and so
replaced an older abandoned try with the same count, as the rule for repeats says. The oracle now allows that case alone. It wastes one generation.

One gap was only argued, and is left. A rollout that began under release 0.2.0 and had no delivered call at the upgrade is not known to be live until it has one. A roll that
opens before then answers `outside` for it, and may list it with no snapshot.
