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
[A patch](patches/the-wave-variants.patch) switches among the variants.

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

The three bold checkpoints stalled for 562, 402 and 435 ms, which is the roofline.

- **Fewer segments alone gain little,** even one. The window removes the losses. With it, one segment is no better than two, so no client needs to declare anything.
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

**The answer: the losses are gone, and these VMs could not show what that gains.** Every run at 40,000 follows, in order. "Before" is the commit before the change.
"Stolen" is the time that the worst host waited for its cores in the 3 s after a commit, as a share of the time that it ran. After the second run we exchanged the most starved VMs, to little effect.

| | Each checkpoint's prepare + commit, in ms | Hosts' timeouts, at most | Stolen | 503s |
| --- | --- | --- | --- | --- |
| One window for all | 5,120 + 3,331, 4,800 + 3,590, 664 + 2,478 | 14,923 | 73 to 176% | 25 |
| Before | 4,326 + 5,147, 3,147 + 4,670, 1,544 + 4,663 | 73,394 | 135 to 154% | 9,104 |
| One window for all | 2,182 + 1,628, 245 + 1,504, 262 + 1,535 | 10,170 | 52 to 65% | 13,638 |
| The three variants above | Prepares of 170 to 472 | 8,643 | 43 to 149% | 9,828 |
| **As chosen** | 5,284 + 4,219, 3,104 + 5,094, 300 + 3,848 | 6,055 | 72 to 150% | 20,033 |
| Before | 2,070 + 2,694, 288 + 2,408, 1,036 + 1,719 | 80,647 | 87 to 191% | None |
| **As chosen, with 64 shards** | 375 + 936, 250 + 797, 1,201 + 1,317 | 305 | 52 to 57% | None |
| A plain proxy | Stalls of 486, 421 and 463 | 74 | 108 to 229% | None |
| **As chosen** | 2,944 + 1,216, 444 + 2,506, 376 + 1,118 | 1,135 | 87 to 122% | 71 |
| Before | 1,142 + 2,364, 333 + 2,735, 463 + 1,681 | 84,377 | 68 to 83% | None |

**With 32 shards the chosen code had the longer stalls:** a median of 4.2 s against 2.9. We put that down to the machines, and have not proved it. The reasons:

- Its worst runs were slow before any reply was held. Prepares took 3 to 5 s, and steady p99 was 8 to 10 s. The code before had such a run too.
- In its slowest commit, fifteen hosts had voted by 0.9 s, and the most starved one at 4.3 s. In the same run one queued call took 29.5 s, which made a stall of 34.8 s.
- In the two runs that we looked at, 85% or more of the 503s, `ledger_busy` as the load began, came from the two shards of one host.

The first two runs also reproduce [the stall of 7.6 s](sixteen-hosts.md#every-run-at-40000), with its slow roll calls and seals: one starved host is enough. Its workers stay in the roster, and its keepers go on leading.

So we went back to three hosts, which were starved less, and ran two runs of three checkpoints each, in turn. The last rows are of one run each on the 16. A pair is the median and the worst.

| ms | Before | As chosen | A plain proxy |
| --- | --- | --- | --- |
| Three hosts, 6,667 rollouts: the stall | 1,184, 1,871 | **825, 981** | 184, 214 |
| p99 of waits in 3 s | 1,100, 1,318 | **386, 449** | 463, 1,066 |
| Hosts' timeouts, a count | 13,700, 17,158 | 25, 151 | 4, 159 |
| Steady p99, in each run | 237, 346 | 253, 209 | 48 |
| 16 hosts, 4,000 rollouts: the stall | 419, 447 | 406, 576 | |
| The commit | 276, 295 | **209, 221** | |

The proxy's stall has no prepare, no permissions and no wait for acknowledgements, and its replies arrive before the uploads that they cause. Its p99 pays for that.

## Four shards a host

One run each, with four against two. Runs with two differed among themselves by more than the first row does.

| | CPU a call, ms | Of that, keepers | The stall, s |
| --- | --- | --- | --- |
| 16 hosts, 40,000 rollouts | 9.6 against 8.9 to 10.0 | 3.4 against 2.9 to 3.2 | 1.3, 2.5: lost in the noise |
| Three hosts, 6,667 | 10.8 against 10.1 and 10.3 | 4.1 against 3.6 | 0.94, 1.00 against 0.83, 0.98 |
| 16 hosts, 4,000 | 25 against 21 | 12.2 against 9.4 | 0.38, 0.42 against 0.41, 0.58 |

We saw no cost in stall. CPU is about 6% higher at full load, and 19% at 4,000 rollouts, where shards mostly idle. **The default stays at two.** A cluster that will grow can set `shards`.

## What is left

| | |
| --- | --- |
| A starved host | It now sets the stall. It should give up its shards' leads and its new calls well before it is slow enough for [quarantine](quarantine.md) |
| A prepare | Unchanged. It is four or five rounds in a row: 26 to 127 ms on three quiet hosts, and 130 to 430 on these 16, of which the look ahead is nearly half |
| Permissions and the seal | On the 16, the last permission came after 160 to 360 ms, and the seal took 60 to 270. Both wait for CPU that the wave also wants |
| A restore's wave | Unchanged, at 8.5 to 17 s. Its 10 GB take 3.3 s at the 500 MB/s that each agents' machine then sent, and each dropped 20,000 to 48,000 packets. We did not trace its tail |
| Distant clients | A window takes seven round trips for 340 replies. We timed none over 4 ms |
