# A control plane for 64 hosts

## The problem

An idle checkpoint took 1.2 to 1.5 s on 48 small hosts that shared eight cores, against 0.09 s on 16. A review named seven things that grow with hosts, workers or shards.
`benchmarks/control_plane.py` runs the real workers and keepers in the simulator, and counts. All figures are for 64 hosts in four racks, with 16 workers and one keeper each, and 128 shards.
Counts repeat exactly. CPU is from one run on a busy machine, with no socket, TLS or JSON in it.

| | Before | After |
| --- | --- | --- |
| A rack's loss, until all is rebuilt: reads of the control store | 11,828, with 285 MB | 856, with 9 MB |
| The same: between keepers and their workers, both ways | 2,710 MB | 114 MB |
| A first start: reads, and between keepers and workers | 60 MB, 796 MB | 4 MB, 144 MB |
| A checkpoint: all messages that have the run's record | 55 MB | 6.7 MB |
| The same: the coordinator's CPU | 116 ms | 49 ms |
| The same: CPU of the median keeper, and of the median worker | 11.7 ms, 1.2 ms | 7.2 ms, 0.5 ms |
| Idle: workers' questions for news, each second | 0.06 MB | 0.66 MB |

"Before" timed callbacks by the wall clock and "after" by the thread's, so the CPU rows flatter the change. With the profiler on in both, the coordinator went from 316 to 122 ms.

## What each change gains

| Change | By itself |
| --- | --- |
| A keeper applies the placements that its watch shows. A look with no news reads two keys, and not every shard's. SQLite's wait now gives what was written, as etcd's does | The first row, and the reads of the third |
| A worker says which version of each placement it has, and is told only the later ones | The second row. It costs the last |
| Messages leave out the lists of hosts and workers, and have their digest | The fourth row |
| The coordinator has a task for each host. Only a worker whose first answer is not final gets its own | Most of the fifth row. It was not timed apart from the one above |
| Listeners compare before they walk the shards or the roster | They were a third of all CPU in the first profile |
| A host that leads no shard is asked through its first keeper, and directly after 0.25 s | With 24 shards on 64 hosts, 64 messages a round in place of 664 |

[An earlier entry](checkpoint-rounds.md) took only the run's record from the watch, since a shard's has no stamps to show a store that was put back. But a later write with no higher serial shows it, and that still causes a read.

We first meant to have workers send the sum of the serials, as before, and the keeper a log of changes. A keeper applies its own writes ahead of its watch, so two views with one sum can differ, and a missed change would then never be told.

## Listings

`share=(rank, world)` gives each process some of the shards, through a worker of its own. We did not time it.
An empty run of 96 shards took about 8 s to list on a busy machine, since each shard's answer takes a round of its log. Shards are now asked ahead while they prove to have one page.

## Left as it is

- **Each reader of endings asks each shard.** Long polls do not help once endings flow: at 100,000 rollouts a shard has three a second, so every round finds some. 16 ranks and 128 shards make 20,000 questions a second, over 64 hosts.
- **The first worker also serves calls.** One machine had shown no gain from a coordinator that takes none.
- **The stored record still has the roster.** With 115 watchers, which is one member's share of 192 keepers, a write of 12 KB took etcd 35 ms of CPU, and one of 1.2 KB took 13 to 16. A checkpoint makes three. A key of its own for the lists would save the difference, and change a stored format.
- **A status asks every worker directly,** so its first costs 1,024 handshakes.

## What failed

`benchmarks/barrier.py --hosts 64 --workers 16`, packed on 32 cores with TLS and etcd, did not get every worker to join in 70 s, before or after. On a busy machine an idle worker took 20 ms of CPU a second and a keeper 35,
so 46 workers in one process have little left for handshakes. Only separate machines can time that size:

    rollbook init --config run64/rollbook.toml --host $(seq -s, -f node%g 0 63) --upstream http://127.0.0.1:12999/v1 --workers 16 --shards 128
    rollbook node --config run64/rollbook.toml --host node$N                          # on each
    python benchmarks/barrier.py --config run64/rollbook.toml --askers 1 --rounds     # on another

## On 64 separate machines

One run of those commands, with the changes above. Half of the machines had four cores for their 16 workers and their keepers.
**Prepare and commit together took 551 ms at the median of 20, and 4.5 s at worst, so the target of 0.2 s is missed.** A restore took 339 ms. There is no run of this size from before the changes.

| In the last three checkpoints, ms | The median host | The slowest |
| --- | --- | --- |
| The questions before the pause | 21 to 26 | 42 to 117 |
| Closing | 38 to 71 | 116 to 130 |
| Permissions | 18 to 22 | 42 to 74 |
| The seal | 13 to 20 | 42 to 103 |

Each round waits for the slowest of 64 hosts, which was late with all its workers and shards alike. We did not find out why. The three writes took 10 to 29 ms each, and the coordinator about 140 ms of CPU.
Median hosts alone would add up to about 0.2 s. So the target needs fewer rounds in a row, and not cheaper ones. In the 4.5 s, one machine was 0.2 to 2.6 s late in every round, and lost a lead.
After that run, the coordinator stopped putting every worker's time in words for the `Server-Timing` header. That was 6% of its profile, and more after the last round.
