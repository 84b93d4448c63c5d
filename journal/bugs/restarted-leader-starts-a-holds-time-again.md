# A leader that has just restarted starts a hold's time again

**Found by** a model, while fixing [holds that retries keep from lapsing](retries-keep-a-hold-from-lapsing.md).

**How it showed.** Every keeper restarted 12 s into a hold that nobody released. The client timed out at 20 s and retried, and had its reply after 41 s.

**Cause.** The log has no dates, so a copy dates a held reply by when it read that row. After a restart, that is when it replayed its log.

**Fix.** Each time a waiting reply asks about the hold, it says how long that has kept replies. Its worker goes on saying so for 10 s after the client has left, in case the shard was down then.
It names the hold's token, so a late copy cannot shorten the next hold. The same run on real processes had its reply after 28 s.

**Cost.** Up to ten more questions for each held reply whose client leaves.

**With the worker lost too,** nobody was left who knew, and the retry had its own 28 s. On real processes, with every keeper and that worker killed 18 s into the hold, its reply came after 50 s.
Now a copy notes whose replies waited in the entries that it read late, as it loaded or caught up. If one of those workers is lost, and no other has told of an earlier start, it takes the time to be up.
The same run had its reply after 27 to 28 s. Runs that killed or froze one host, or killed only keepers, were as before.

That hold can lapse early, which costs one snapshot. In that run, one whose first client had left for good kept another reply for 4 s, and not 26.
The simulator's oracle therefore allows an early lapse once an unsent reply has lost its worker and a keeper has restarted, if neither was long before the hold.
Dates in the log would be exact, but need a new format and hosts whose dates agree.

**Test.** `tests/sim/test_held_replies.py`, from `every_keeper_restarts_before_the_retry` to `word_of_one_holds_time_comes_in_the_next`, and from `its_worker_restarts_with_every_keeper` on.
