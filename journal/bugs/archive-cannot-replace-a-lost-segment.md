# An archive cannot replace a lost segment

**Found by** a model testing the operator's tools from outside.

**How it showed.** A cluster of one host lost an old segment. The manual said to load a checkpoint. `load` answered 200 and the rows stayed
unreadable. After a deletion it got 503 for ever, and the cluster had no checkpoint.

**Cause.** The load trusted the record, and a leader gave the same answer for damage as for having been deposed. An import must also read each
rollout's old record, which may be in that segment.

**Fix.** In part. A leader says `ledger_damaged`, and a load then brings in a fresh copy, which makes up for lost rows. If a record is lost, the load
is refused at once in words, the checkpoint stays, and the way on is a new cluster.

**Cost.** None. A restore still reads no rows, so that agents can resume on a damaged shard.

**Failed attempts.** Two designs were worked through and not built. An import could forget the unreadable record, but the live run would then silently
lack that rollout and serve its id afresh, and a copy that came back could no longer mend it. Or it could rebuild the record from the archive, but
that lacks abandoned calls and other timelines, and one lost record of a rollout outside the checkpoint still stops its listing.

**Test.** `tests/archives/test_lost_segments.py`. Its case of a lost record is expected to fail.
