# `recover --etcd` accepted a learner's disk

**Found by** a model's test with real etcd 3.4.23. A member that restarts is a learner for a moment. If the other two disks were lost just then, `recover` exited 0, and etcd crashed at every start with "removed all voters".

**Cause.** `--force-new-cluster` removes the other members and does not promote this one. `recover` looked only for a log.

**Not chosen.** A marker that lasts from joining until the promotion. It cannot change together with etcd's log, so a crash between the two would refuse the last good disk. Directories of earlier releases would lack it. Restoring the database as a snapshot needs `etcdutl`, which hosts need not have.

**Fix and test.** `recover --accept-loss` first runs that step on a copy of the data, and refuses if etcd exits. That catches damage too. `test_a_learners_disk_is_refused_as_the_survivor_and_left_as_it_was`.
