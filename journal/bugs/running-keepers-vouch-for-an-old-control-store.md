# Keepers that were still running vouched for an old control store

**Found by** a model that tried a known weakness of etcd on real hosts.

**How it showed.** An old etcd disk and a lagging one made a quorum while the third host was running. Now and then a worker joined, and listed the checkpoints without a committed one.

**Cause.** A keeper that had restarted took any answer from a copy as [a sign that the store was sound](old-control-store-is-accepted.md). But a copy's log is compared with the store only when its keeper starts.

**Fix.** Each answer names the version of the run's record that its log has followed, and the asker compares that with the store.

**Cost.** None.

**Test.** `tests/sim/test_keepers.py`, `test_keepers_that_ran_on_while_the_control_store_went_back_do_not_vouch_for_it`.
