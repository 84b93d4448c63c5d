# A leader that has just restarted starts a hold's time again

**Found by** a model, while fixing [holds that retries keep from lapsing](retries-keep-a-hold-from-lapsing.md).

**How it showed.** Every keeper restarted 12 s into a hold that nobody released. The client timed out at 20 s and retried, and had its reply after 41 s.

**Cause.** The log has no dates, so a copy dates a held reply by when it read that row. After a restart, that is when it replayed its log.

**Fix.** Each time a waiting reply asks about the hold, it says how long that has kept replies. Its worker goes on saying so for 10 s after the client has left, in case the shard was down then.
It names the hold's token, so a late copy cannot shorten the next hold. The same run on real processes had its reply after 28 s.

**Cost.** Up to ten more questions for each held reply whose client leaves.

**Still open.** If the reply's worker is lost and the shard's next leader has just restarted, nobody is left who knows, and the retry has its own 28 s. In the simulator the reply came after 48 s.
Dates in the log were not tried. `test_a_holds_time_outlasts_its_replys_worker_and_a_restart_of_the_next_leader` is expected to fail.

**Test.** `tests/sim/test_held_replies.py`, from `every_keeper_restarts_before_the_retry` to `word_of_one_holds_time_comes_in_the_next`.
