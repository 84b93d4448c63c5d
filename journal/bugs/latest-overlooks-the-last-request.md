# `"latest"` overlooks a last request that made no call

**Found by** two models testing from outside.

**How it showed.** An agent timed out on its last reply, asked for a title that it never read, and was then replayed that reply. `"latest"` trained on the title.
Another gave a reply up, asked for something else and got a final 400. If that was `budget_spent`, or a restore followed, `"latest"` trained on the unread reply.

**Cause.** Of equal requests the ledger kept only the first, and the rule looked only at requests that had a call.

**Fix.** Each request gets a tick of its own, and the ledger keeps the first and the last of equal ones. `"latest"` goes by the last request, and is refused if that got no reply and does not show the one before.
A replay of a reply that has been sent back is passed over. The first fix named any other replayed reply, and a tester at once showed that a title's late try then displaced the true last reply.
A late try and a retry send the same, so a replay after another unproven reply now gets 409.

**Test.** `tests/core/test_verdicts.py`, `test_latest_is_refused_if_a_reply_was_replayed_after_another` and the three after it.
