# 100,000 rollouts on 32 hosts

**The question.** What breaks first at 100,000 rollouts, with racks, five etcd members, the new admission and eight ranks of readers? None of those has run on over 16 hosts.
The load is 12,500 calls and 3 GB a second, so it needs 32 hosts and 14 machines of agents.

Two runs at `763684a`, on 8-core VMs: 32 hosts of four workers in four racks, the trainer, and one machine of readers. Neither had a restore, a roll or saves.

```sh
rollbook drill scale reach --routing base-url --read-on READERS --warm 70 --ramp 30 --hold 20 --play 14 --checkpoints 3 --restores 0
```

## With no fault

All six promises held over 1,411,770 replies. The median VM's stolen time was 9% of the time that it ran, and the worst's 58%.

| | Now | At `498cab7` | Target |
| --- | --- | --- | --- |
| Calls a second | 13,104 | 12,069 | 12,500 |
| Stall, median and worst of three, s | 1.87, 1.97 | 9.3 at worst | 1 |
| Of that, prepare and commit, with 51,000 held replies | 1.48, 1.70 | | |
| Added latency at p50 and p99, ms | 52, 254 | 355, 1,600 | |
| p99 at a reopening, ms | 645 | | |
| 503s | 62 `overtaken` | 6,338 `ledger_busy` | None |
| CPU a call in workers and keepers, ms | 5.4 and 2.7 | | |
| From an ending until its rank had read it, at p50, p99 and worst, s | 0.7, 8.0, 12.0 | | 5 |

The earlier run sent calls to random workers and had a dearer stub, so not all of the gain is the system's. The busiest reader used 28% of a core, so the readers' tail is a wait. We did not trace it.

## With a host's power lost, and then its rack cut off for good

The same cluster, with 100 s before the first of two checkpoints. The rack held the first eight hosts of the file. **The drill failed, and never read the ledger, so it says nothing of durability.**

The 24 other hosts went on serving. Every shard had its third copy again within three minutes, and 6,232 requests got `ledger_busy`.

| What broke | Why | Since |
| --- | --- | --- |
| `rollbook status` timed out, cancels took 6 to 10 s, and readers were up to 55 s behind | The trainer's client waited 2.5 s for each silent host in turn. Racks of two or three hosts had hidden that. We did not trace the readers | It probes the next hosts together. That has not run at this size |
| 27 replies were sent after their rollout was called off | In the five that we read, the late cancel had not been answered yet. In the whole run, three replies came after an answer, by at most 25 ms, as one that is being sent may | The same |
| Both checkpoints were refused as `in_doubt` | The lost workers' sends were in doubt, and the drill settled none. It tries for only 3 s before a pause, which one silent host uses up | Open. It should watch for doubts throughout |
| 16,436 calls waited over 30 s | 16,173 clients timed out on the lost rack. The drill's agents are plain sockets, which a host that is cut off cannot tell. The others are not accounted for | Open. They should leave a silent host, as our clients do |
| 363,940 connects timed out | Its agents keep trying the lost hosts | The same |
| The ledger was never read | The drill's listing asks one fixed worker, which was in that rack | Open |

About 50 s after the rack came back, one status had 29 of 128 workers reporting and no shard sound. The next, 8 s later, had all that were running. There was no load, and we did not find the cause.
