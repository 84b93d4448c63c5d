# The wave after a reopening

**Decision:** a short reply is two segments and not four, held replies leave as fast as their acknowledgements return, and the least timeout is 80 ms and not 20.
Nothing is assumed about a client, and no request is held back.

We had blamed [the commit's tail](commit-tail.md) on agents' uploads. Most of it was our own packets.

## The trace

**The question.** Where do the slowest acknowledgements and uploads wait: in lost packets, timers, windows, accept queues, a worker's loop, or the agents' CPU?
One machine only imitates the network, and had twice promised too much. Three hosts and one machine of agents, each with the load that it has at 40,000 rollouts, are the least that can say.
They had the same tail: stalls of 1.4 and 1.6 s. We captured headers on every machine, and matched each packet. This is one release of 4,100 replies:

| | |
| --- | --- |
| Written | From 80 to 180 ms after the commit began. The workers' loops were not the limit |
| Packets with data, to the agents | 35,000 in 0.7 s, or **8.6 a reply**: four segments, a probe for a lost tail, and nearly four timeouts |
| Lost of those | None. They queued for up to 0.5 s, since that machine takes in 60,000 a second, and the timeout was 20 ms |
| Acknowledgements | One for each. The machine sends about 40,000 packets a second, and its queue dropped 15,282 packets, up to 60% of those sent |
| The last acknowledgement | After 1.5 s. Its copies were dropped, and an earlier wave had left its connection a timeout of about 1 s |
| **The p99 of 1.1 s** | The same drops took up to 60% of new connections' SYNs, which Linux repeats after 1 s. A plain proxy sends one packet a reply |
| Accept queues, agents' CPU | No overflow, and over half idle |

So the quick retransmissions that won on one machine made a collapse here. The imitated uplink limits bytes in one direction. These VMs' tunnels are limited in packets, both ways.

## The roofline

The agents' machine sends about 550 MB or 50,000 small packets a second, or a mix. Of 3,500 agents, a tenth send their next 250 KB at once, and the rest at 280 MB/s once they have their replies.
With two acknowledgements a reply and the answers to keep-alive probes, that is 90 MB, 25 MB more and 9,000 packets, so **0.35 to 0.4 s** if all come before the last acknowledgement.
Add 30 ms for the first permissions, 35 for the seal and the decision, and a prepare of 60: a stall of about 0.5 s. With nine packets a reply, the acknowledgements alone take 0.7 s.

## Options

On those hosts, with the variant changed at each checkpoint, so a cell has one or two. Times are in ms. A window is how many held replies a worker may have unacknowledged.

| Segments | Window | Least timeout | The commit | p99 of waits in 3 s | Hosts' timeouts |
| --- | --- | --- | --- | --- | --- |
| *7,500 rollouts* | | | | | |
| 4, as it was | None | 20 | 1,252, 1,516 | 1,066, 1,068 | 15,700, 22,400 |
| 2 | None | 200 | 880, 1,367 | 1,154, 1,051 | 2,414, 1,751 |
| 1 | None | 200 | 1,289 | 1,057 | 372 |
| 4 | 16 | 200 | 712 | 646 | 8 |
| 2 | 16 | 200 | 1,018 | 859 | 0 |
| 2 | 32 | 200 | 977, 703 | 464, 518 | 1, 0 |
| 2 | 64 | 200 | 1,061 | 706 | 182 |
| *6,667 rollouts, longest timeouts first* | | | | | |
| 2 | 40, and no new work meanwhile | 80 | 486, 458 | 345, 343 | 30, 0 |
| 2 | 28 | 80 | 575, 483 | 218, 171 | 5, 2 |
| **2** | **40** | **80** | **487, 341** | **235, 174** | 6, 0 |
| **2** | **56** | **80** | **368** | **166** | 9 |
| 1 | 40 | 80 | 363 | 150 | 0 |

- **Fewer segments alone gain nothing,** not even one. The window removes the losses. With it, one segment is no better than two, so no client needs to declare anything.
- The second run was on a busier machine, and its unpaced checkpoints spoiled the others' timeouts. We did not time the least timeout by itself.
- A worker that waits for the network may as well parse requests. That took the p99 from 340 to 200.
- The window replaces three ranks of release, which delayed most replies by up to 56 ms.

**Two segments prove as much as four.** Linux acknowledges on reading two small segments, or two that add up to more than a full one, so any reply of exactly two is acknowledged.
[The earlier trials](what-tcp-shows.md#getting-the-acknowledgement-sooner) that needed three single bytes had bodies of several packets, which keep them. These clients delay acknowledgements, read, and reset:

| Never acknowledged, on loopback | Four segments | Two | One |
| --- | --- | --- | --- |
| One packet of an MTU of 1,500, and a tail. Of 2,000 | 0 | 0 | 1,104 |
| Up to 9 KB. Of about 3,800 | 11 | 0 | 3,796 |
| 9 to 30 KB in one packet. Of about 1,200 | 419 | 306 | 486 |

The last row is a gap that we had not seen, in every layout. Reading that much probably sends a window update, which leaves the last byte alone. Such a call is unconfirmed until it is quoted.

## On 16 hosts

**The question.** Does the gain hold when the slowest of 64 workers, 32 shards and six machines of agents sets the stall? And what do 64 shards cost?

The first window was shared by all clients, and a reply counted for 50 ms at most. Machines of agents differed threefold in speed, so the slowest one's replies filled every worker's window, and it was flooded as before.
Now each address has its share. One run took these in turn:

| | The commit | p99 of waits in 3 s | Hosts' timeouts |
| --- | --- | --- | --- |
| 48 for all, 50 ms | 4,216, 1,236, 1,060 | 1,616, 1,050, 1,213 | 5,257, 8,643, 8,467 |
| **48 in shares, 150 ms** | 1,580, 2,480, 901 | 882, 1,395, 345 | 1,329, 1,268, 158 |
| 30 in shares, 300 ms | 2,101, 1,192, 1,367 | 524, 292, 433 | 194, 81, 62 |

In each variant's first checkpoint, and the chosen one's second, one machine of agents sent at most 131 MB/s. Its steady load needs 210.

RESULTS
