# An etcd member on a hung disk keeps its seat

**Found by** a model testing the operator's tools.

**How it showed.** With one member's syncs held up by `strace`, the status named it and nothing else happened. The loss of another member's host then stopped the control store.

**Cause.** A spare host took a seat only from a host that had no workers, and workers outlive a hung disk.

**Fix.** A spare host also takes the seat of the one member of three that has failed every read for `rebuild_after_s`, and for at least 30 looks. It must reach a worker of that host, so that a
link of its own is not to blame. It joins as a learner, and removes the old member only once it has caught up. So a sound member behind a cut link is never lost for one that cannot serve.

**Cost.** Each spare host reads from each member once a second. With `rebuild_after_s` at 20 and syncs held up by `strace`, the move ended after 82 s, and checkpoints went on meanwhile.

**What failed.** Wiping the member in place. A sound member looks the same if the leader cannot dial its peer port, and could not rejoin. A new member on a hung disk would hang too.

**What is left.** Three hosts have no spare. One hung disk and one lost host are then two of three copies, of etcd and of every shard.

**Test.** `tests/cluster/test_hosts.py`, `test_a_member_that_is_stuck_on_its_disk_is_replaced_so_another_can_be_lost`; `tests/host/test_etcd_seats.py`.
