# A reply that was read, and then reset, is unconfirmed

**Found by** an outside tester, a model, whose record had 17 replies that were read under receipts and only unconfirmed. It did not trace them, and that record is gone.

**How it showed.** Its checker gives that label only to agents that read a reply and then close with `SO_LINGER` 0. With only such agents under `exec` and no fault, 60 s gave 43 of them.

**Cause.** A close with bytes unread is a reset, so the relay took every reset for that. The agent's socket was gone before the relay first looked at it.

**Fix.** Linux tells any listener of each socket that it destroys, with how much was unread. The relay listens while a reply is with its agent. Joining and leaving took under 20 µs.

**Wrong guesses.** We first suspected receipts that waited at a restarting or frozen worker, but 130 s of such faults showed none on the old code. We then nearly listed this as a case that no design could end.

**Test.** `agent/test_exec.py`, `test_a_reset_before_the_relay_looks_does_not_hide_what_was_read`.
