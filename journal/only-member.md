# The only etcd member

A cluster of one or two hosts runs one etcd member. An outside tester, a model, showed three ways in which that one disk decided for everyone: it
[served from an old state](bugs/old-lone-disk-serves-alone.md), [founded a second cluster](bugs/empty-first-host-founds-a-second-cluster.md), and
[took the whole run with it](bugs/two-hosts-lose-the-run-with-one-disk.md).

## A second disk for the store

Only the last of these was built.

| Option | Why not, or what it costs |
| --- | --- |
| Two voting members | Every write is on both disks. But the store stops while either host is down, so a dead host could no longer be drained, and an empty one could not rejoin |
| A learner on the second host | etcd cannot carry on from a learner's disk, and allows only one, which a third host needs to join |
| A copy that follows etcd's watch | It may lag by one write. A keeper whose log is ahead of the store refuses to start, so that write would lose the run after all |
| That copy, and every process waits for it | Each new revision costs a process one request to a keeper, and that host one sync. It also works on hosts that have no `etcd` |

Readers wait as well as writers, since any process may act on what it reads. A host that does not answer in a second is not waited for until it has caught up, so that a dead host can be drained.
Its copy may then lack writes, which is why the recovery takes `--accept-loss` and is not automatic. Clusters with three members, with SQLite or with their own etcd keep no copy and wait for nothing.

The copy has the format of the SQLite store, so the recovery uses the import that a growing `rollbook up` already had.

## An old disk

A lone member cannot tell that it is old, so it asks the file's other hosts what they have seen. Its own note of that lags behind its data, so it compares their word with the store itself, which it reads by running
etcd on hidden ports. That adds about 1.5 s to the start of a host that has the only member and whose file names others.

A silent host is passed over only if it is a member and no shard confirms on one copy. Otherwise the last of two hosts could never restart to drain the dead one, and in that state the shards already wait for a second copy.
The price: a host that has shrunk to one copy does not start while its file names a host that is gone. A restart in place and a crash of etcd alone do not ask again, since no disk is put back under a running node.

## What failed

- The objection was first kept only in memory. To recover from the second host, the operator stops it, and the old member then started beside that silence. The objection is now a file, and stands until that host says otherwise.
- An empty first host joined the recovered etcd while that was still being filled, on the seat that its file implied. A host now joins a store that has no record yet only through the seats that it knows.
- A recovery was not recorded, so [the old member's disk overruled it](bugs/old-member-vetoes-a-recovery.md). The run's record now counts recoveries, at the cost of one field.
