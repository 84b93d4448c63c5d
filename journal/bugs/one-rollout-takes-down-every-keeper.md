# One rollout that tripped a bug took down every keeper in turn

**Found by** a model reviewing the code, and shown by another with a crafted archive.

**How it showed.** One call had a field that was out of range. Once its rollout was deleted, keepers died about 20 times in 70 s, on all hosts, and other rollouts' calls failed.

**Cause.** Any exception in a shard's rules stopped the process, and each new leader did the same work.

**Fix.** An exception in a decision is logged, and fails only that decision (`protocol/keepers/rule_failures.py`). If some of its facts were in the book, the leader ends its term and folds its log again.
A command gets 500 `internal_error`. Upkeep tries the batch's rollouts one by one, and passes over the one that fails. Work that cost a term is left alone for a minute, and so is leading a shard that cannot follow the run's record.
A follower that cannot fold an entry sits that term out for a minute. At a start, such an entry counts as damage, so its shard stalls and its files are kept. The simulator turns all this off, so that a bug still ends its run.

**Cost.** None without a bug. An exception in replication itself still stops the keeper.

**Test.** `tests/sim/test_mishap_scripts.py`, `upkeep_passes_over_a_rollout_that_trips_a_bug` and `a_command_that_trips_a_bug_halfway_fails_alone`,
`an_entry_that_cannot_be_folded_stops_only_its_shard` and `a_shard_that_cannot_follow_the_run_stops_alone`.
