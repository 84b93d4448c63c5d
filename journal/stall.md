# The checkpoint stall

At 16 hosts of 4 workers a commit took 234 to 300 ms, and clients stalled for about 1 s beyond the drain. The targets are
150 ms for prepare and commit, 500 ms of stall, and 1 s for the barrier alone at 1,024 workers.

**Every wall time here is from a 32-core machine that others kept at a load of 27 to 85.** Pairs ran at the same moment, so
their ratios mean more than their values. None of them shows that the first two targets are met.

## What a checkpoint cost

With W workers and H hosts:

| | Before (`c8dd9eb`) | Now |
| --- | --- | --- |
| The coordinator's control-store requests, one after another | 11: five reads, three probes, three swaps | 5: two reads, three swaps. A swap still probes if etcd has been quiet for 0.1 s |
| Reads of all of `live/` that the three swaps cause, each through etcd's log | 3 (W + H) | 3 H |
| Watches on etcd, and how long each lasts | 2 (W + H), 5 s | 2 H, 60 s |
| The coordinator's messages in each of three rounds, and its encodings of the run | W | H |
| TLS handshakes, the first time that a worker coordinates | W | None, if it serves calls |
| Compare-and-sets for W joins | W, among W rivals | One for each batch, among H rivals |

## The barrier alone

`python benchmarks/barrier.py`, with etcd and TLS. Four processes share the workers and four the keepers. Median and worst of 20:

| Workers | | Prepare + commit | Restore | Idle cores: etcd, workers, keepers |
| --- | --- | --- | --- | --- |
| 16 x 4 | Before | 538, 734 ms | 109 ms | 0.97, 0.54, 0.71 |
| 16 x 4 | Now | 168, 257 ms | 71 ms | 0.29, 0.25, 0.83 |
| 4 x 4, a process for each host | Now | 59, 73 ms | 35 ms | 0.19, 0.07, 0.30 |
| 16 x 64 | Before | Not all joined in 240 s, started at once | | |
| 16 x 64 | Now | 572, 814 ms (of 25) | 229 ms | 0.16, 0.78, 1.23 |

Each checkpoint has a new coordinator, so most of the first row is handshakes. With `--plain --stagger 0`, 1,024 workers that
start at once have joined after 10.7 s. In the third row each of the ten steps takes 3 to 7 ms, and five of them are etcd's.

## The choices

**Workers hear of the store from their keeper.** Each holds a request open there for 0.25 s. A new leader or the end of a
pause answers it at once. The first version fell back on watching etcd when the keeper was late (`c8979c4`). Under overload
that fed itself: late answers, then handshakes and watch streams, then later answers, and 1,024 workers did not join in 90 s.
A worker now listens to the next host's keeper instead, and they join.

**Polls go through each host's keeper**, which is already connected to both ends. It costs a hop. A keeper that leads no shard
is bypassed, since it may be frozen. The direct version is `c8dd9eb`.

**A keeper writes joins in batches.** At first the request to join also served as the test that a worker can reach other hosts.
Two scripts failed: a worker that can send and not hear was enrolled again and again, and refused checkpoints. The round trip is back.

**A silent client is probed at the reopening.** A sandbox that was frozen for its snapshot has missed keep-alive probes, and its
held reply, and so the commit, waited for the kernel's next one. Setting `TCP_KEEPIDLE` again sends it now. For 100 sockets
thawed at random moments, the median and worst wait fell from 503 and 1,009 ms to 11 and 30 ms. No drill freezes its clients,
so no figure had shown this. A client that has really vanished still holds up the commit for 1.3 s, which exactness needs.

**The queue starts four calls in each turn of the loop.** A worker's CPU time from the reopening, with about 275 held and 265
queued calls (a worker's share at tenfold), as medians of nine:

| | To the last permission | To the vote | To the last queued call's request |
| --- | --- | --- | --- |
| All at once (`c8979c4`) | 152 ms | 224 ms | 221 ms |
| Four a turn | 80 ms | 150 ms | 233 ms |

With today's share, 31 held and 29 queued, it was 26 ms to the vote before this change, and 41 ms at worst. The same run's
commits took 359 and 481 ms by the clock. So on this machine most of the stall is waiting for a core.

## Not built

- **Batching the permissions.** A worker's 31 held calls fall on 32 shards, so there is nothing to batch today, and the requests
  of one turn already share a write. At tenfold all of `Ledger.ask` is 16% of a flat profile of the reopening.
- **Granting them during the hold.** A retry or a cancel in the hold must beat the send. This is the planted bug `no_second_permission`.
- **Polls without the run's record.** Decoding it is about 35% of the workers' time at 1,024, but under 1 ms a checkpoint for each.
- **Fewer pings.** A keeper slows those to other hosts only past 48 watched workers. Below that they buy the failover times.

## On separate machines

    python benchmarks/barrier.py --config rollbook.toml              # a running cluster; `workers = 64` on 16 hosts is 1,024
    python benchmarks/barrier.py --config rollbook.toml --hold 20
    python benchmarks/barrier.py --workers 64 --worker-processes 16 --keeper-processes 16      # or one large, idle machine

The stall under load, and the restore until every first call is admitted, come from [`rollbook drill scale`](timed-runs.md).
