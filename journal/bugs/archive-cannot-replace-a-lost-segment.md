# An archive cannot replace a lost segment

**Found by** a model testing the operator's tools from outside.

**How it showed.** A cluster of one host lost an old segment. The manual said to load a checkpoint. `load` answered 200 and the rows stayed
unreadable. After a deletion it got 503 for ever, and the cluster had no checkpoint.

**Cause.** The load trusted the record, and a leader gave the same answer for damage as for having been deposed. An import must also read each
rollout's old record, which may be in that segment.

**Fix.** A leader says `ledger_damaged`, and a load then brings in a fresh copy, which makes up for lost rows. If a record is lost, the load has each shard read its records and
forget those that no copy has. Every timeline that may have had one notes the loss, and answers `calls_lost` for it, across restores too. The loaded checkpoint's timeline has no such note.

**Cost.** Such a load reads every record once. After it, putting the segment back mends nothing. Snapshots hold the notes, and there are two new facts, in format 5.
A restore still reads no rows, so that agents can resume on a damaged shard.

**Failed attempts.** Two designs were worked through and not built. Simply forgetting the record would have the live run serve its id afresh. Rebuilding it from the archive
would lack abandoned calls and other timelines, and one lost record of a rollout outside the checkpoint would still stop its listing.

**Test.** `tests/archives/test_lost_segments.py`.
