# How long a failover takes

The targets, for a host lost at 500 calls/s: no error on other hosts, under 1 s of added wait if its connections reset
and under 3 s if it goes silent, and a checkpoint within 10 s. `docs/operations/failures.md` has the current figures.

## Where the time goes

Measured from the keepers' logs at full size, as seconds after the fault:

| | Killed, SQLite | Killed, with the etcd leader | Frozen, SQLite | Frozen, with the etcd leader |
| --- | --- | --- | --- | --- |
| Its shards have new leaders | 0.20 to 0.34 | 0.34 to 0.63 | 0.89 to 0.95 | 0.83 to 1.21 |
| Its workers stop counting | not taken | 0.6 to 2.1 | 4.1 to 4.3 | 4.1 to 4.7 |

A follower waits 0.25 s for a heartbeat and then asks the other copies. A dead one refuses at once, and a silent one costs
0.6 s more. etcd's own election, of 0.3 to 0.6 s, runs at the same time. A checkpoint waits for the second row.

## The choice: leave the timers alone

- **Suspect at once when a connection resets** (argued). It would save up to 0.25 s with SQLite, and little in the worst
  case, which waits for etcd's election.
- **Evict silent workers sooner** (argued). Checkpoints would resume 1 to 2 s earlier, against a target met with 3 s to
  spare. A wrong eviction costs errors, and we saw calls delayed by 5 to 14 s on a busy machine with no fault at all.
- **Leave them** (measured). The takeovers are inside both targets, though on a busy machine the worst call is not always.

## What misled us

The first full-size run showed an added wait of 2.7 s, and we took it for a slow failover. The logs had new leaders after
0.63 s, and calls had been waiting 2.7 s in the seconds before the kill too: the 32 cores had a load of 60. Each strike now
reports the worst wait before it beside the worst after it.

On an otherwise idle machine we then compared the code before and after the background reading of logs and the timer on
writes, three runs each of `rollbook drill run peak-reset --control etcd --phase open --play 5`:

| | Worst added wait, for each of six kills | Checkpoint again | CPU of a run |
| --- | --- | --- | --- |
| Before | 0.48, 0.69, 0.62, 0.52, 0.53, 3.21 s | 1.0 to 2.5 s | 1,317 to 1,360 s |
| After | 0.96, 0.40, 0.54, 0.36, 0.48, 0.45 s | 1.0 to 1.1 s | 1,306 to 1,348 s |

They cost nothing that we could see. The 3.21 s came with 3.32 s just before the kill, in a run whose virtual CPUs were kept
waiting by their host. Even there, the worst wait before the first kill of a run was 0.8 to 7 s. We have not
found out whether that is rollbook, the stub or the generator, all of which share the machine.

## Calls in doubt

We expected about one for each host lost: a host sends 31 replies a second, and a delayed ACK can keep an outcome open
for 40 ms. The status showed 2 in 42 losses at full size. That undercounts: it is polled twice a second, and a doubt that
the agent's retry or next call settles before the worker is evicted never shows. It is the ones that last that can
refuse a checkpoint.

## Other changes to a shard's copies

| Situation | What happens |
| --- | --- |
| A voter is silent for 5 s | It becomes a learner, and a voter again once it has caught up. After `rebuild_after_s`, another host takes its place, in a rack that has no voter |
| One of only two voters is silent for 2 s, and so is the learner | A spare becomes the learner at once. If it is in the silent voter's rack, it replaces that voter once it has caught up |
| A copy is damaged | It is mended from another. One that ends before the leader's log starts is emptied, and filled from there |
| The shard's *home*, the host that is meant to lead it, is back | It takes the lead after following for 5 s, which keeps the leads spread evenly |
| A worker cannot reach the leader, or another worker | It goes through a keeper on a third host, and tries the direct way again every 5 to 10 s |
| The control store is older than a shard's log, as after it was put back from a backup | The keeper refuses to start, and running processes refuse to write to the store |
| The leader finds that it is partly cut off | It says so in its heartbeats, and a follower takes over |
