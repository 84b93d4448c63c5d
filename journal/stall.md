# The checkpoint stall

At 16 hosts of 4 workers a commit took 234 to 300 ms, and clients stalled for about 1 s beyond the drain. The targets are
150 ms for prepare and commit, 500 ms of stall, and 1 s for the barrier alone at 1,024 workers.

[A checkpoint's rounds](checkpoint-rounds.md) has the latest figures. **Before [the second round](#second-round-the-steps), every wall time is from a 32-core machine that others kept at a load of 27 to 85.** Pairs ran at the same moment, so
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

## Second round: the steps

With a 20 s hold, the stall was 685 ms on one machine. With no hold, prepare and commit took 180 to 279 ms on separate ones.
`benchmarks/steps.py` times each step. Wall times from here on are from VMs that ran nothing else.

### On separate machines, it is the rounds

16 hosts of 4 workers, 4,000 rollouts, no hold, and a bare round trip of 2.2 to 2.8 ms. These are medians in ms, of one run
each. Half an hour of other changes also lies between the runs.

| Step | Before (`7b7180a`) | Now | What it waits for now |
| --- | --- | --- | --- |
| Read the run | 14 | Beside the next | |
| Roll call, and doubts | 22 | 13 | etcd; two copies in memory |
| Write the pause | 13 | 12 | etcd |
| Close | 50 | 21 | The sends under way: a sync, and the client's acknowledgement |
| Doubts | 19 | 11 | Two copies in memory |
| Write `prepared` | 28 | 12 | etcd |
| Read the run | 14 | Beside the next | |
| Release | 49 | 25 | The permissions' sync, and the clients' acknowledgements |
| Seal | 20 | 13 | One sync, shared with the outcomes |
| Write `committed` | 16 | 13 | etcd |
| As the trainer saw it: median, worst | 279, 296 (of 6) | 141, 153 (of 8) | It connects twice |

So five requests to etcd in a row became four, and at least seven syncs of the shards became three. On one machine with 1 ms added to each
message, 4 hosts of 2 workers and only this round's changes between them, the median of 16 went from 160 to 118 ms.

### Why each change keeps the promises

| Change | Why it is safe |
| --- | --- |
| The roll call runs beside the first read | It only spares the clients a pause that would be refused. It is repeated if the read shows a newer run, or is slow |
| A commit releases without waiting for its read | Only if it names the epoch, and this worker knows that epoch to be `prepared`. That pause is still prepared or is over, and a release for a past epoch reaches no later one. The compare-and-set still decides |
| A change of the run is synced at once only if the roster, timeline or placement changed | The other changes fence nobody. They reach the disk with the next entry, or within 0.1 s |
| A list of doubts is answered once two copies have it in memory | That shows that the leader is not deposed. It still waits for the disk if a fence is not on it. A doubt that came back after two crashes would stop the seal, which is synced |
| A worker reports once a reply is taken, before its outcome is confirmed | Every such send has a confirmed permission, so its shard will not seal without the outcome. Nor does a prepare go on while a shard has a send open. In both cases the coordinator waits for the workers as before, and only then doubts or cancels anything. Every other outcome is still waited for |
| Calls take one turn of the loop each while a checkpoint waits | It changes only the order of work, and never leaves the loop idle |
| Queued calls connect to the model during the hold | They send nothing. Idle connections are renewed within 3 s |

Scripts in `tests/sim/test_scripts.py` undo the guards of the second, fourth and fifth. Of 6,001 simulated seeds, one failed: a planted
bit flip lay further into a log than the scrub could get within the simulator's limit.

### After a hold, it was mostly the stub

At full size, the workers had handed their last queued call to the kernel 224 ms into a commit of 248 ms, yet the stall was 802 ms. Each stub
process worked on a request before it read the next, and its `stub_late` missed that wait, because a large request's last bytes
arrive only once its first are read. The stub now reads a crowd first. **That changes the measurement, and makes no call faster.**

8 hosts of 4 workers and 2,000 rollouts on 16 cores, with 3 stub processes and a 20 s hold, which ends with about 1,090 held replies.
Before and now ran side by side. Median and worst of three, in ms:

| | Old stub, before (`97a1a72`) | Old stub, now | New stub, before | New stub, now |
| --- | --- | --- | --- | --- |
| Prepare + commit | 243, 295 | 221, 242 | 245, 332 | 217, 272 |
| Last queued call leaves its worker, after the commit began | 154, 159 | 54, 161 | 139, 142 | 49, 55 |
| Stall | 1,228, 1,244 | 947, 953 | 248, 332 | 217, 272 |
| Stall, with the stub's own lateness | 1,214, 1,338 | 1,111, 1,146 | 1,286, 1,382 | 1,123, 1,357 |
| Added latency after the reopening, p99 | 899 | 939 | 38 | 42 |

At full size with the old stub, prepare and commit went from 366 ms (worst of two) to 291 (worst of three). The stall rose from 802 to 1,246 ms,
though the last queued call left at 120 ms. In between, the stub had begun to tokenise a prompt on arrival. Full size was not run with the new stub.

### The floor

**Prepare and commit after a long hold still miss 150 ms on one machine.** Of the 217 ms above, the prepare takes 33, the permissions and writes
137, the acknowledgements and votes 13, and the seal and its record 24. The cores are all busy meanwhile. In a commit with 440 held replies on 3 hosts,
each keeper's loop took 40 to 51 ms of CPU and each worker's 25 to 50, the new calls included, and both profiles are flat. A keeper decides, logs and folds a permission
and an outcome for each held call. One entry that permits all of a shard's held calls would cut that. We did not build it.

At saturation, with 4 hosts of 2 workers, the median of six went from 480 to 411 ms, and the worst from 591 to 487. Most of it is waiting for busy workers.

**At 40,000 rollouts on 16 separate hosts, 20 checkpoints took 0.9 to 5.0 s**, against a target of 0.5 s and a median of 2.3 s in an earlier run of three.
In the slow ones every round takes 0.5 to 1.1 s, and they recur about every 28 s. We suspected that all shards take their snapshots together, and [a later run bears that out](separate-machines.md#snapshots-and-the-slow-checkpoints).

### What lost

**Holding the queue back** for up to 0.1 s (`8ea203a`, chosen there by the variable `V`) can shorten the commit, and lengthens the stall. With 4 hosts
of 4 workers on 8 cores, 585 held replies and the old stub, as medians of four:

| The queue starts | Prepare + commit | Stall |
| --- | --- | --- |
| Before this round | 216 | 485 |
| At once, one call a turn (chosen) | 197 | 339 |
| Once the held replies are written | 184 | 503 |
| Once the checkpoint is decided | 145 | 460 |

- **Trusting an etcd member for 0.3 s** without a probe failed the test that loses one just before a swap. It stays at 0.1 s.
- **Sending all but a queued request's last byte during the hold** was not built. A model server that acts on headers would see the call in the pause.
- **Answering a prepare before writing `prepared`** was not built. A commit on another worker would find it still preparing.
