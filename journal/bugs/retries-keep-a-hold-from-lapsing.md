# Retries keep a lost trainer's hold from lapsing

**Found by** a model testing the core from outside.

**How it showed.** A client with a timeout of 20 s had no reply after three tries, in a hold that nobody would release.

**Cause.** Each try counted the hold's 28 s from when its own reply was ready.

**Fix.** The shard's leader tells a waiting reply how long the hold has kept replies, with no break of over 10 s.
A new leader started that count again, and a second model showed a reply after 54 s. Each copy now notes when it got a held rollout's row, so a new leader counts from then.

**Cost.** A new field in one answer. A new leader that [has itself just restarted](restarted-leader-starts-a-holds-time-again.md) hears the time from the workers.

**What failed.** Having a new leader take the time to be up needs no dates, but ended holds after 11 s. Dating a row by its place in the log failed once compaction had moved it.

**Test.** `tests/sim/test_held_replies.py`, `a_client_times_out_and_retries_in_a_lost_trainers_hold`, `its_worker_dies_with_its_shards_leader` and `its_shard_changes_leader_before_the_retry`.
