# `"latest"` names a reply whose relay was killed before it could speak

**Found by** reading the fix to [a late word of an unread reply](a-late-word-of-an-unread-reply-is-ignored.md).

**How it showed.** A relay was killed with its agent, which had not read its reply. `finish` with `"latest"` was accepted, and so made that reply the rewarded one.

**Cause.** `"latest"` accepted a call that lacked only its receipt, for the sake of sandboxes that end with their agent. But those can lose an "unread" as well.

**Fix.** A client that owed a receipt must have given it. `finish` waits up to a second, and then answers `latest_unknown`. The reply's id in `last_call` or `used` still does. Containers and `InSandbox` lose nothing, since `exec` stays there until its last word has left, and [notes what was read](a-last-turn-was-masked-if-its-receipt-could-not-leave.md).
The price is paid by a launcher that kills the relay the moment its agent exits, and by a receipt that is over a second late: that last reply is masked unless the trainer names it.

**Tests.** `agent/test_exact_delivery.py`, `test_a_reply_whose_relay_was_killed_before_it_could_say_unread_is_not_the_latest`; `core/test_verdicts.py`, `test_latest_makes_no_row_of_a_reply_with_no_receipt`.
