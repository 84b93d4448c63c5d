# A held reply was charged for an earlier pause

**Found by** an outside tester, a model.

**How it showed.** 2,000 calls waited out a pause of 27.7 s, and finished together in the next. About 170 got `worker_starved`, and were no rows of that checkpoint.

**Cause.** [The one deadline](one-request-waited-twice.md) spared a held reply only once its worker had read it.

**Fix.** An answer that comes in a pause has the full 22 s to be read.

**Test.** `sim/test_strain.py`, `test_a_held_reply_is_a_row_though_its_worker_is_slow_to_read_it`.
