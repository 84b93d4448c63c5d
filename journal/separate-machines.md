# Faults on separate machines

Loopback cannot show a partition, a power cut that drops unsynced pages under etcd, or a peer whose kernel is gone. So
the drill also runs against 16 virtual machines, with 4 workers and a stub on each, etcd on the first three,
and the load on a seventeenth. The machines are joined by tunnels that use their own cores, with a 2 ms round trip.

    rollbook drill run full-size --config rollbook.toml --outside-faults --processes 6 \
        --checkpoints 12 --restores 1 --play 12 --drain 2 --hold 5 --seed 2

## The first run

The hosts had 4 cores each. This was the code just after `f244f1b`, before TLS between hosts and before most of the bugs in this journal were fixed.

With no fault (a 7 s prepare and a 20 s hold), two checkpoints held 1,646 and 1,639 calls at 512 calls/s. Each commit
took 0.22 s and a restore 87 ms.

Then a fault struck about every 30 s: five hosts were cut off from everything, one from the other hosts only, one in one
direction (twice), and three lost power. Five of these eleven hit an etcd member. The last came while the ledger was being read.

| | |
| --- | --- |
| Replies | 113,298, at 499 calls/s. All were found afterwards |
| Checkpoints | 12 committed. 7 were refused for a lost worker and 1 for a doubt, and a later try committed each time |
| Restores | 1, in 68 ms. All 1,318 held replies were replayed |
| Calls in doubt | 4, for 3.5 s at most |
| Promises | All five held |

- **The longest wait was 65 s**, for requests that were on a worker when it was cut off or lost power. No answer can
  reach such a client, so only its own timeout ends the wait. The promises page now says so.
- **The checker of the day left 9,965 absent calls unjudged** as near a fault. It has since been narrowed.
- **Reading the ledger back took longer than the run.** Listing replies moves whole rows, one shard after another: about
  1,000 rows/s here, against 19,000 or more without replies.

No machine was destroyed in this run.

## The second run

[Performance](../docs/performance.md#failover) has its figures. One host was destroyed, its
neighbour lost power 92 s later, and an etcd member came back from a power cut with an empty disk.

**At first the cluster never started.** By now etcd needed TLS, and the supervisor that stands in for a member closed each
connection. Eighty processes retrying every 50 ms kept it too busy to hear the other two say that they had no data: one
host had 2,359 sockets on that port. Every test on one machine had passed, since none has 16 hosts and etcd on two cores.
A process now leaves a waiting member alone for a second or two, and the cluster was whole in about 20 s.

Added latency was 65 ms at the median and 0.87 s at p99, on these small machines and with the faults included.

## Faults after the storage rewrite

    rollbook drill run full-size --config rollbook.toml --outside-faults --processes 3 --rollouts 1200 \
        --checkpoints 20 --restores 3 --play 12 --drain 1 --hold 3 --latency 3 --think 4.5 --seed 4

Commit `726b925`, on five machines of 2 cores with etcd and TLS, at 138 calls/s. There were 26 faults in 500 s: 12 power cuts, after 6 of
which the host's ledger was erased, 10 partitions (5 of them one-way) and 4 freezes. Some fell while a restore was being checked. All 46,441
replies were found again, 20 checkpoints committed and 8 were refused, and 2 calls were in doubt, for 0.8 s.

**The drill first failed it,** for two waits of 30.4 and 51.1 s. Both requests were on a machine at the moment that it lost power, so nothing
could have answered them. The checker knew such requests by a worker's silence, and missed these. One was a stream, which already had its
status. For the other, a checkpoint that committed without that worker was taken as a sign of its life. The checker now also accepts a refused
connection as proof that the worker died, if it came before the wait was too long. The same record was checked again, and the run was not repeated.
A review then dated the death from the refusal's arrival, up to 3 s later than its request. That record has not been checked under this rule.
