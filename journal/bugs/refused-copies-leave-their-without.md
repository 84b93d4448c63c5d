# Two refused copies of a commit leave their `without`

**Found by** a model testing late copies of requests from outside.

**How it showed.** Two copies of a roll's commit raced the last cut. In 4 of 300 rounds one got `uncut` and the other `request_spent`, yet the checkpoint that was
committed later lacked the rollout in their `without`.

**Cause.** One copy finds no note of a refusal, and sends its `without` to the shards. The other notes its refusal before the first can commit.

**Still open.** No fix was tried, for lack of time. A refusal could give way to a note that the commit has begun.

**Test.** `tests/cluster/test_stale_requests.py`: `test_two_refused_copies_of_a_commit_exclude_nothing`, expected to fail, and not strict since it is a race.
