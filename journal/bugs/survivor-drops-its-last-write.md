# Recovering etcd from a survivor dropped its last write

**Found by** a model testing disks from outside.

**How it showed.** All hosts were killed just after an answered change. `recover --etcd` from the one disk that had it lost it in 5 of 10 runs, and the keepers then refused the store for good.

**Cause.** `--force-new-cluster` cuts the log at its stored commit index, which is synced only with the next write.

**Fix.** A record that commits the whole log is appended first. That may keep a write which was never answered, as any election may. A log with a torn end is left as it is.

**Cost.** rollbook now knows the framing of etcd's log. It was run against etcd 3.4.23, and a recovery tries it on a copy first.

**Test.** `tests/host/test_etcd_member.py`, `test_a_survivor_keeps_the_last_write_that_it_confirmed`.
