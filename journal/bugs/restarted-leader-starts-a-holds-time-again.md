# A leader that has just restarted starts a hold's time again (open)

**Found by** a model, while fixing [holds that retries keep from lapsing](retries-keep-a-hold-from-lapsing.md).

**How it showed.** In the simulator, every keeper restarted 12 s into a hold that nobody released. The client timed out at 20 s and retried, and had its reply after 40 s.
No single try waits for more than 30 s, and nothing is lost.

**Cause.** The log has no dates, so a copy dates a held reply by when it read that row. After a restart, that is when it replayed its log.

**Not tried.** A waiting reply could tell the leader how long it has waited, each time it asks about the hold. That would leave only a client that times out while the shard is down.

**Test.** `tests/sim/test_held_replies.py`, `test_a_leader_that_has_just_restarted_goes_on_with_a_holds_time`, which is expected to fail.
