# A dropped call runs down its hold's time

**Found by** a model trying to break [the fix for restarted leaders](restarted-leader-starts-a-holds-time-again.md).

**How it showed.** A snapshot dropped a connection and took 31 s. The hold lapsed as soon as the retry's reply was ready.

**Cause.** The worker that keeps a generation asks about the hold too, and had begun to report that as a reply's wait.

**Fix.** Only a waiting reply reports its wait, and one that has just given up.

**Cost.** None.

**Test.** `tests/sim/test_held_replies.py`, `a_snapshot_drops_a_connection_and_outlasts_a_holds_time`.
