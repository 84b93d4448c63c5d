# Several keepers on a host

**Decision:** a host's copies of shards are divided among several keeper processes, three with the usual four workers. They share the one port that a keeper always had.

## The problem

A rollout's first call stores its whole history, about 260 KB in the drill, on three hosts. On 16 machines with 40,000 rollouts, those calls had a p99 of 13.7 s and got 3,210 `ledger_busy` 503s,
with the busiest keeper at 89% of a core. Two whole nodes on each machine had once cut such a p99 from 7.1 to 2.6 s.

**Unless they say otherwise, the figures here are from a 32-core virtual machine that others kept at a load of 10 to 120.** It cannot hold that crowd, so they are CPU for a call.

## How a request finds its keeper

Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| A port for each keeper, with their number in the host's record | No passing of sockets | Firewalls and containers must open more ports, and an upgrade that missed that would lose shards. Hosts that share an address have no ports between them |
| The first keeper forwards messages | No change for callers | Every byte still goes through one process |
| The first keeper, or the node, accepts and passes each socket on | One listener | While that process is frozen, nobody can dial the others, and its kernel still answers the checks of reachability |
| Each keeper binds the port with `SO_REUSEPORT` | No shared socket | A frozen keeper keeps its share of all new connections |
| **All accept from one socket, and pass a connection to the keeper of the shard that it names** | The same ports, files and control records. Hosts need not agree on the number | A connection for each shard, so a worker has twice as many |

The node makes the socket but does not listen on it, and closes it with its last keeper. So a host with no keeper still refuses at once, which a quick failover rests on. A connection for a dead keeper is closed by whichever accepts it.

Each keeper watches the control store and checks its own reachability, since it must take over shards while the others are dead. Only the first watches workers and the disk. The status asks for each copy by itself,
so one silent keeper does not make its host look dead.

## Which keeper has a shard

Our first design was the shard's number modulo the keepers'. But a host leads shards that are as far apart as there are hosts, so with 16 hosts and two keepers, or three and three, one keeper would have had both leads.
`Share.keeper_of` interleaves the two halves instead. The node tells each keeper its share, since two that read a changed file could open the same log.

A keeper that had no copy would have founded a new cluster in an empty control store, beside the other keepers' logs. It now looks at the whole directory.

The simulator gives three keepers to about one seed in seven, and divides a host's shards afresh whenever all of them are down. The first 614 such seeds passed.

## What it gave

On 4 separate machines with 4 workers and a stub each, and 8,000 rollouts, the hosts were 83% busy. These are single runs, with [the wider window](flow-control.md#one-window-wide-enough), and none had a 503.

| Keepers on a host | 1 | 2 | 3 |
| --- | --- | --- | --- |
| First calls: added p99, s | 6.5 | 4.1 | 3.0 |
| Later calls: added p50, p99, ms | 148, 1,731 | 107, 337 | 96, 369 |
| Median stall, ms | 1,348 | 1,313 | 1,190 |
| The keepers' CPU for a call, ms | 3.4 | 4.4 | 4.6 |

So **the aim of 2 s was missed** on those machines, which were short of cores. With 10,000 rollouts and the narrow window, one keeper gave 8.2 to 14.6 s and 3 to 995 503s, and three gave 6.6 to 11.8 s and 0 to 174.

**The price is a third more CPU in the keepers,** since fewer messages share a wake-up. One and three ran side by side here, three times, with `benchmarks/keepers.py`:

| ms a call | One keeper | Three |
| --- | --- | --- |
| 100 calls/s of 9 KB | 7.4, 6.6, 7.1 | 9.7, 8.5, 9.2 |
| 900 calls/s of 9 KB | 1.7, 1.9, 2.2 | 2.5, 2.4, 3.0 |
| 400 calls/s of 260 KB | 5.1, 5.8, 4.9 | 6.0, 6.1, 5.3 |

An idle host's keepers took 69 ms a second, against 43 for one, and each has about 50 MB. In all of these runs each keeper also scrubbed at a whole host's pace. They now share that pace, which we did not time.

## What a first call costs

`benchmarks/keepers.py --row-kb 150 --rates 700`, with one keeper on each of three hosts and no TLS, took 3.9 ms a call and waited 41 ms at p99. By perf:

| Work | Share | ms a call |
| --- | --- | --- |
| The interpreter, with its event loop and messages | 36% | 1.4 |
| Waking and switching threads and processes | 22% | 0.9 |
| The rest of the kernel: sockets, the page cache and the disk | 27% | 1.1 |
| Four CRCs of the row, two on the leader and one on each follower | 6% | 0.22 |
| Copies in user space | 5% | 0.19 |

**The floor** is the work that grows with the bytes. The kernel's copies and fresh pages were 5% here, so with the CRCs and one copy in user space on each host it is about 0.45 ms for 150 KB, or 0.8 ms for 260 KB.
TLS adds five passes, or 0.13 ms at 10 GB/s, and the three synced writes 0.7 ms when they are not shared. A host's 2,500 first calls therefore need 2 to 4 s of a core (calculated), where they take 10 to 13 s.
They come over about 6 s, so one core cannot keep up and three can. The rest is the cost of rounds, [as for any call](keeper-wake-ups.md#the-floor). The host must also write and sync 2 GB in that time, which no code can spare it.

| Change | Result |
| --- | --- |
| Followers drop their pages from the kernel's cache after every 4 MiB. **Kept** | On the separate machines, zeroing fresh pages was 18% of a keeper's CPU, since a virtual machine's first touch of a page is dear. Here it is 2%, and the change lost: 4.79, 5.39 and 5.45 ms against 4.64, 5.17 and 5.46, side by side with rows of 260 KB. It also leaves the cache to the copies that are read |
| A faster CRC | Not built. It could save 6% here and 2% on those machines, for a dependency or code for each processor |
| Decoding from a view of the receive buffer | Not built. It is three copies of about fifteen, so about 1% |

More cores would not have been enough. The shard's credit window [held the crowd back as well](flow-control.md#one-window-wide-enough).

## One port for all

A host's keepers share one port. A caller names a shard in the first bytes of its connection, and whichever keeper accepts it passes the socket to the one that has that shard (`adapters/net/keeper_port.py`). So neither
the other hosts nor the stored files depend on how many keepers there are. A worker gets the control store's news from its host's first keeper, or from the next host's while that one is silent.

## The default number

| Key | Default | Meaning | `rollbook up` |
| --- | --- | --- | --- |
| `keepers` | 1 for up to 2 workers, 2 for 3, 3 for 4 to 7, and 6 for more. If the host has fewer cores than workers, its cores count instead. A lone host has at most 2 | [Processes](../docs/architecture.md) that divide a host's copies of shards. Their number can change whenever a node restarts, and hosts need not agree | `--keepers` |

## Who watches the control store

The control store, which is etcd or SQLite, holds the members, each shard's leader and progress, and each checkpoint's outcome. Only keepers watch it, so that its load
does not grow with the number of workers. A host with three or more workers and cores has several keepers, so that storing is not limited to one core. Each fails and restarts alone.
