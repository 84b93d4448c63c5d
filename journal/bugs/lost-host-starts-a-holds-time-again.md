# A lost host starts a hold's time again

**Found by** a model trying to break [the fix for restarted leaders](restarted-leader-starts-a-holds-time-again.md).

**How it showed.** A host with a held reply's worker and its shard's leader was lost. A held replay waited 47 s or more in all, and a reply whose sibling had left 31 s.

**Cause.** The other copies dated a wait only from a new row, and took the end of any call for the end of that wait.

**Fix.** A replay's claim starts the wait too, and it lasts until no reply is left.

**Cost.** None.

**Test.** `tests/sim/test_held_replies.py`, `a_replay_is_held_and_its_host_is_lost` and `another_held_reply_leaves_and_then_a_host_is_lost`.
