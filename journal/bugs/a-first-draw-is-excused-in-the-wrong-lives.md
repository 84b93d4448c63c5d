# A reply that was asked for again is excused in the wrong lives

**Found by** a model testing the ledger's rules from outside. Its variants were found while fixing it.

**How it showed.** An old agent was served, and masked, if its mark named a reply that had been asked for again in a timeline which a later restore gave up.
So was one that quoted that reply, once the restored agent had made an equal request. And a restored agent that went on from its first draw got 410 after another restore, if its second draw had left no call behind, or if the rollout had over 1,000 calls.

**Cause.** There were three guesses at one question. A mark and an archive went by any life. A quote went by whether this life had an equal request. And thinning a long rollout's past dropped the discarded call as a mere copy.

**Fix.** One rule: the call was asked for again on the way to this life. The shard follows restores and rewinds back, each to its epoch. Thinning keeps discarded calls.
An archive does not say which lives led to it, unless its own cluster restores it. Otherwise any life counts up to its epoch, since a wrong refusal ends a rollout and a wrong excuse only adds a masked row.

**One more.** A tombstone has an echo of every reply. So if the cluster had buried the rollout and then loaded its own checkpoint, an agent that had gone on from its first draw got 410.
An archive's echoes now include a *withdrawal* of that reply's, and a load removes those from the tombstone's. An earlier reader takes it for an echo that nothing matches, so the format is the same. Archives from before this lack it.
Leaving the echo out of the tombstone was rejected: which checkpoint will be loaded is not known then.

**Rejected.** The quote's guess for marks too: it refuses an agent whose second draw failed. A list of such calls in each branch: it needs new formats, and the past lives already say it.

**Test.** `tests/core/test_lookalikes.py`, from `test_so_is_its_mark` to `test_a_long_rollout_remembers_that_a_reply_was_asked_for_again`, and the file's last.
