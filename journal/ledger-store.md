# The ledger's store

**Decision:** replicate the ledger ourselves, with one writer per shard, three copies and a reply at two. Keep
consensus in etcd, off the path of calls.

## The problem

A reply must be on two hosts before its first byte leaves, at 500 calls/s now and 5,000 later. A host can come back
with an old or empty disk. Failover time comes straight out of the calls' latency.

## Options, measured

These figures are from a bake-off made before any of this code existed: 6 KB records, three replicas on one disk of a
shared 12-core VM, ranges over two or three runs. The prototype had no index, reads or repair, so it did less work.

| Store | p50 / p99 ms at 5,000/s | Leader killed | Leader frozen | Old disk while a second node lags |
| --- | --- | --- | --- | --- |
| Own prototype, boot-id rule | 0.8-1.4 / 1.2-4 | 1-2 ms (no leader) | 1-2 ms | Waited, then recovered all 300 records (1 trial) |
| NATS 2.15.1, 4 streams | 3-6 / 69-141 | 4.1-5.3 s | 6.5-8.4 s | Lost 200 of 300, in 6 of 6 trials |
| etcd 3.5.30 | 3-6 / 12-21 | 1.2-1.7 s | 1.0-1.4 s | Lost 200 of 300, in 6 of 6 trials |
| PostgreSQL 18.6 | 1.1-1.8 / 21-41 | Not built in | Not built in | Forced promotion lost 200 (1 trial) |

Throughput decided nothing, since all four carry the load. The old disk did, along with etcd's 8 GiB size advice.

## Options, only argued

- **Python Raft libraries.** The maintained one never fsyncs a vote or an append. The rest are abandoned.
- **FoundationDB, Kafka, TiKV.** No server was installable from the registries that our users have.
- **Leaderless quorum writes**, as in the prototype. They cannot order a cancel against a permission to send, and that
  order is the point of the product ([lineage at the shard](lineage-at-the-shard.md)). So shards have leaders, and
  we pay for takeovers ([failover times](failover-times.md)).

## What followed from it

- **A position is a byte offset.** Copies are identical, so there is no table of entry offsets. Catch-up is a file
  read, a row's address is the same on every host, and repair is fetching the same bytes again.
- **No promise is kept on disk.** Raft's saved vote is exactly what an old disk forgets. Ours lives in memory, and a
  restarted keeper relearns it with a write to the control store, which a stale etcd member cannot serve.
- **Shrinking and growing are the same rule.** "Every confirmed entry is on two of the named voters" covers three
  voters, two voters, a rebuild on another host and `rollbook recover`, with no joint configuration.
- **A disk error stops the keeper.** The boot path already distrusts the disk and repairs it from peers, so there is
  no second repair path for errors seen while running.

## Wrong first guesses

- "If all three copies answer, take the best" is safe for one bad disk, but with two empty disks it would quietly
  adopt a lagging copy. Empty and damaged copies now do not count toward that rule, and the control store keeps a
  floor under each log. Two *old* disks beside a lagging third needed [a note of each copy's progress](bugs/two-old-disks-lose-calls-in-silence.md).
- "A sound frame after a bad one means damage" is wrong after a power cut, which can persist the pages of one write
  out of order. Each frame therefore says how much of the log was confirmed when it was made, and only that counts.
- A follower first became current on reaching the end named in any append. A delayed append from before its restart
  names too short an end. The goal is now tied to the follower's boot id.

## A takeover, by example

These follow [the steps of a takeover](../docs/protocol.md#takeover). A leads, and entry 3 is a row:

| The copies | What happens |
| --- | --- |
| A has entries 1 to 3 and dies. B and C have 1 and 2 | Entry 3 was not confirmed, so no reply was sent. B takes over without it, and the worker sends the row again. A drops its entry 3 when it returns |
| A and B have 1 to 3, and C has 1 and 2. A dies | The reply may have been sent. Whichever takes over adopts B's log |
| The same, but B has also restarted, from an old disk with only entry 1 | B does not count, so the shard waits for A and the status says so. Going on with B and C would lose a reply that a client has |
| A freezes, is replaced, and wakes | Its followers refuse its term, so it cannot answer a worker. It becomes a follower |
