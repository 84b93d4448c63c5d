# A first try's late receipt ends the wait for its replay's

**Found by** the simulator, at seed 3424.

**How it showed.** An agent left a reply unread, asked again, and read the replay. The first try's `unread-` receipt arrived just then, and the replay was settled as unread.
Until its own receipt came, the call was no row, and a fork from it got `no_source`. A commit in that gap had the call as unconfirmed.

**Cause.** A receipt names a call and not a send, and it was taken to be about whichever send was waiting.

**Fix.** An `unread-` receipt does not end a replay's wait. It may still be the replay's own, so that send can no longer pass for a paused sandbox's, and if the wait runs out
it is settled as unread, as before. No format or client changed.

**Cost.** A replay that really is left unread takes the whole wait: 3 s, or 10 s if a checkpoint needs it, or 0.5 s after a retry or an ending.

**Other options,** both argued. If the shard dropped such a receipt, an unread replay with no proxy would pass for paused and become a row. A receipt that named its send would spare the wait, but needs new clients.

**Test.** `tests/sim/test_receipts.py`, `a_first_trys_late_receipt_does_not_end_the_wait_for_its_replays` and `a_replay_that_may_have_been_left_unread_does_not_pass_for_paused`.
