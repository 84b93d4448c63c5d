# A first start hangs with many keepers and workers on few cores

**Found by** a model checking the system from outside ([the run](../independent-check.md)).

**How it showed.** `rollbook up --hosts 3 --workers 15 --keepers 6 --control etcd` on one core was not ready in 150 s, though etcd had its three members after
75 s.

**Cause.** A read of etcd that took 0.15 s was sent to the next member, and then again, and the losers were cancelled, which closed their connections. So each
slow read cost several TLS handshakes, which made the other reads slow.

**Fix.** A loser goes on for up to 30 s, and its connection is used again. If the last three answers were all slow, the next member is asked only after twice
the quickest of them, or 1.5 s at most. The same start was then ready in 82 and 91 s, in two runs, most of which is the processes' imports.

**Cost.** A process that has had only slow answers notices a frozen member up to 1.5 s later.

**Failed attempts.** Capping the default number of keepers by the host's cores hid it, and stays.

**Test.** `tests/control/test_slow_etcd.py`.
