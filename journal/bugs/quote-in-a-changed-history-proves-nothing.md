# A quote in a changed history proves nothing (open)

**Found by** a model checking a record of clients' requests.

**How it showed.** A loop had a clock in its system prompt, pruned or kept a window, with no fault and no restore. Of two draws, the one that it threw away was trained on. A cancelled rollout lost every reply as `unproven`.
A reply whose acknowledgement was lost stayed unconfirmed, though the next request had it whole.

**Cause.** The shard knows which call such a request seems to go on from, and uses that only to spare it after a restore.

**What failed.** Two attempts. Both were undone, since they made rows of replies that no client had received, which is worse.

The first let such a request prove that call, as `previous_response_id` does, if the reply fitted better than any equal one and no discarded call had given it. It took whole replies, the last 12 ids of one, or a cut one's first 16 to 32 bytes.
Before the rule for cuts, in 8,000 random stories, those that lost a used reply as `superseded` fell from 2,635 to 2,146, and as `unproven` from 3,898 to 1,434. The stories had no few-shot examples. A model testing it from outside found that:

- An example in the prompt proved an equal reply, or one of ids that ended alike, and made a row of it.
- A request that was open at `finish` made the calls after `last_call` count.
- An old agent's ids proved an owed reply, so the restored agent got no replay.
- A dropped draw that began like the used one's edit was proven.
- A stored checkpoint's samples changed, since the verdict had to guess which proofs were inexact.

The second took only whole replies of messages, and none that the call's own request had last quoted. A second tester found that an earlier example, or an edit that equals an unread reply, still made a row,
and that a window's first slide still let calls after `last_call` count.

**What is left to try.** Store inexact evidence apart from proof, and let it only rank equal calls that are already delivered. That changes the record's format.

**Test.** `tests/core/test_changed_quotes.py`. Those that are marked `unproven` are expected to fail. Most of the others pin what the attempts broke.
