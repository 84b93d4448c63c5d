# A keeper mends its index before a test looks

**Found by** CI on a busy machine, which it failed once.

**How it showed.** `test_every_copy_of_an_index_is_made_again_in_turn` damaged three indexes, and `rollbook verify` named two. The third's keeper, which had just become the leader, had stopped for its damage and made the index again.

**Cause.** The test took `verify` for the only reader. It also rewrote one index under its running keeper, whose root in memory then matched nothing, so that any read noticed what was meant to have sound digests.

**Fix.** That index is now rewritten while its host is down, so only `verify` can find it. The one with a flipped bit may go unnamed only if its keeper's log says that it stopped for it.

**Cost.** The test takes a few seconds more.

**What failed.** Expecting no finding whenever the log says so: in two runs of six, both the keeper and `verify` reported it.

**Test.** The same.
