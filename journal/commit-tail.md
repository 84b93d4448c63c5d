# The commit's tail

**Decision:** have the kernel ask again for a lost acknowledgement early and often, release first the replies for which it would not, and hold no
reply for a probe that left in the wave. Agents' next requests are not held back.

[A later trace on separate machines](the-wave.md) found that most of the tail was our own packets. A window has replaced the order, and the least timeout is 80 ms.

## The problem

A commit [waits until every held reply is acknowledged](release-before-the-last-vote.md). At 40,000 rollouts on 16 hosts, about fifteen of 21,600 took over 0.9 s, and the stall was 2 to 3 s.
It was 0.7 s if agents sent no next request.

Except for [one section](#on-16-hosts), figures are from one busy machine with Linux 7.3: three workers, 1,875 rollouts, and an uplink of 750 Mbit/s with a queue of 200 packets.
`journal/experiments/acknowledgements.py` has only the sockets, so that many variants fit in a minute.

## What the last connections wait for

We captured both sides of the uplink. This is one of the slowest:

| ms | The worker's kernel | The client's kernel |
| --- | --- | --- |
| 0 | The reply, in four segments | Four acknowledgements, all dropped |
| 11 | The last byte again | Acknowledged, dropped |
| 220, 662, 1,528 | The first segment again | Acknowledged, dropped each time |
| 2,926 | A reset | |

So the client had its reply at once, and nothing was queued for long: the queue held 100 ms at most. Acknowledgements were dropped, and the worker asked too seldom.
This client stayed, and was still taken for silent. Replies that lost one final acknowledgement took 38 ms at the median, and those that lost two, three and four took 339, 693 and 1,601.

Only a retransmission asks again. A kernel sends no probe while data is out, and a byte after the reply breaks the client's next call.

## Options

Each row has eight releases of 1,020 replies, written over 100 ms. Rows come from four runs, between which the first row's median moved from 1,248 to 1,750.
"Uploads" are the requests begun in the next second. All are in ms. [The variants' code](patches/commit-tail-ideas.patch) is kept.

| | The last acknowledgement: median, worst | Uploads: p50, p99 |
| --- | --- | --- |
| As it was | 1,750, 2,290 | 90, 1,138 |
| A least timeout of 20 ms, for 200 | 1,361, 3,003 | 109, 1,131 |
| No doubling, for six tries | 836, 1,912 | 85, 1,152 |
| Longest timeouts first | 911, 1,782 | 127, 1,135 |
| The first two, and a greatest timeout of 1 s | 634, 1,073 | 90, 1,128 |
| **All of those** | **311, 367** | **81, 1,159** |
| All, with the last worker 150 ms late | 518, 735 | 67, 1,095 |
| All but the bounds, as before Linux 6.15 | 588, 1,031 | 112, 1,122 |
| All, but with doubling, as for a reply of several packets | 392, 1,425 | 130, 1,131 |
| A least timeout of 8 ms, no doubling, no order | 621, 1,148 | 86, 1,147 |
| 20 ms, the order, and doubling undone through `TCP_TX_DELAY` | 424, 945 | 130, 1,156 |
| Every reply at once | 1,291, 2,250 | 133, 1,140 |
| One segment a reply, so a quarter of the acknowledgements | 976, 1,812 | 105, 1,143 |
| Both of those | 1,061, 1,767 | 149, 1,146 |
| A small window from the release on | 1,666, 3,005 | 104, 1,175 |
| A window of 16 KB at all times | 725, 1,639 | 190, 1,070 |
| No upload for 150 ms, as a perfect shut window would do | 111, 128 | **246, 1,521** |
| No keep-alive probes | 1,817, 2,166 | 95, 1,192 |
| Requests of 12 KB, for 250 | 120, 241 | 1, 122 |

With an MTU of 1,500 and CUBIC, it went from 467 and 952 to 163 and 367.

- **Small windows move the wait.** The uplink is the bottleneck, so whatever time it idles is added to agents' waits, to shorten an answer that no agent waits for. Linux also never takes back a window that it has offered.
- **A quick release** loses, since a thousand acknowledgements at once fill the queue behind the first few uploads.
- **One segment** added little to quick retransmissions here (632, 848), and for every client it would bring back [the reset that hides an acknowledgement](what-tcp-shows.md#getting-the-acknowledgement-sooner).
- **Argued only.** A raw socket could ask at will, but needs a privilege that a worker should not have. Moving `TCP_USER_TIMEOUT` along would set the timer, but drops the client whenever the worker is late.
  Counting a reply as taken before its last byte is, is a guess. Answering the commit first leaves its counts and digest unknown.

## What we had wrong

- **`TCP_THIN_LINEAR_TIMEOUTS` is not enough.** Linux applies it to fewer than four packets, and a reply's small last segments make four. They are now sent so that a retransmission joins them.
  It also needs a connection that has left slow start, which one under BBR has not. So where BBR is the default, a worker's port uses Reno.
- **A least timeout is only a least.** A handshake in an earlier wave leaves an estimate of up to 2.5 s, and the kernel hands such estimates on to later connections from the same address. Hence the order.
  A worker asks first for the permissions of replies whose timeout is 150 ms above its best, up to 40 ms later for those 30 ms above, and up to 16 ms after that for the rest.
- **The first try at that made the stall worse:** 1,361 ms against 1,039. The later replies now looked at their clients during the wave. A keep-alive probe whose answer was dropped held its reply for a second.
  Any late worker would meet the same. A probe now counts as missed only after about 0.25 s. The price is that a client which vanishes looks present for 1.25 s and not 1, and so is `in_doubt` a little more often.

## The whole system

`benchmarks/reopening.py`, on one commit with and without the timeouts, the probes' grace and an order of two ranks, in turn. The median and the worst of six checkpoints, in ms:

| | Without | With |
| --- | --- | --- |
| **Stall** | **2,184, 2,583** | **517, 667** |
| The last held reply is read | 165, 342 | 157, 166 |
| The last acknowledgement | 1,893, 2,311 | 317, 381 |
| Until all agents are released | 444, 908 | 430, 501 |
| Waits in the next second: p50 | 206, 661 | 209, 330 |
| Waits in the next 3 s: p99 | 1,140, 2,285 | 1,126, 1,267 |

The floor for the last acknowledgement is the last write and one pass through the full queue, about 250 ms. The p99 is the uplink's: a plain proxy has 1.2 s.
With 30 shards on the same five cores, the last acknowledgement came at 489 and 540 ms, over five checkpoints.

Checkpoints in quick succession are worse, since each wave spoils the next one's estimates. With 6 s of play between them, and not 9, the last acknowledgement came at 662 and 1,093 ms over ten,
and in another such run most commits took 1.2 to 2.2 s. With the two changes below, it came at 552 and 698 over eight.

## On 16 hosts

These had 40,000 rollouts, with agents on six machines, Linux 7.3, a hold of 20 s, and the load that checks no promise.

With the changes so far, three commits took 1.05, 1.38 and 1.46 s. The last acknowledgements were of replies that had left in the first 100 ms, so one early rank was not enough, and we added another.
We had also missed a second limit. Replies were written by 160 ms, but read only by 512 at p99, probably because the agents' machines were short of time for packets.

So **a reply now has its small last segments only if its client may need them.** Linux acknowledges at once until it has answered data within about 40 ms. A client gets one segment if it acknowledged the handshake by itself,
and each of its requests came over 0.5 s after the last reply. Nothing is concluded from that: the verdict still needs the acknowledgement. A hurried client whose upload was slow is misjudged, and if it then reads and resets at once, its call is unconfirmed.
**Clients on TLS always get the small segments,** since a handshake is such a quick exchange. They were not timed.

One run changed the variant at each checkpoint:

| ms | The commit | The last acknowledgement | Held replies read: p99 | Uploads: p50, p99 |
| --- | --- | --- | --- | --- |
| **As chosen, three times** | **790, 762, 894** | 719, 655, 719 | 426, 344, 345 | 94 to 115, about 1,140 |
| One segment for every client | 791 | 704 | 279 | 91, 1,126 |
| A lead of 100 ms, for 40 | 2,857 | 2,582 | 982 | 181, 3,016 |
| Both | 1,021 | 730 | 610 | 183, 602 |

In the slow checkpoint, one agents' machine took 1.5 s to read its replies, where the others took 0.4. The run's 65 broken connections seem all to be from that machine. We do not know why it was slow, so that may happen with any variant.

With their prepares, the chosen three stalled for 0.93, 0.90 and 1.13 s. **That misses the target of 0.7 s.** The last reply was read only at 0.42 to 0.51 s, so with the prepare and the seal the floor on these machines is about 0.65 s.

## Two steps that we took back

- **One segment for prompt clients** [is gone](patches/one-segment-for-prompt-clients.patch). A client that turned `TCP_QUICKACK` off after connecting, read its reply and reset was unconfirmed 16 times of 16, where it had been `delivered`.
  That is a guess about a client, paid for in exactness. [The runs on 16 hosts](sixteen-hosts.md) have it and lack it.
- **Every probe's grace** failed the race test of a client that vanishes just before a commit: it was unconfirmed, and no longer abandoned. Now only a probe that leaves after the reopening gets that time.

The figures above predate both.

## What else changed

- **A send's cost.** Checking the client, writing 2 KB and settling it took 40 µs over loopback, and 63 before, in four runs of each. That is probably BBR's share, since small segments now take three more system calls.
  In one segment it took 35 µs. The others guard the lease, or keep the socket for its verdict. A worker now waits a round trip before its second look at a socket, so it looks 1.8 times for a reply, and not 2.3.
- **CPU a call** was 13% higher in two sets of three runs in turn, for keepers too, and steady latencies were higher. Run at the same moment, at half the load, it was 13.5 and 15.0 ms against 13.9 and 14.9. So that was probably the machine.
- **A delayed acknowledgement** did not cost 40 ms before, and does not now. The kernel repeats the last small segment, and a client that did not read was heard within 13 ms in all 256 tries.
- **A lossy link.** With 25% lost each way, 175 of 200 replies of 100 KB came whole, against 158.
- **The lease** [overruns](lost-workers-sockets.md#what-we-had-wrong) as far as before, which is further than we knew. Below, the worker is frozen, and half of all packets are lost.
  A pause can begin 7.9 s after such a freeze. With quick retransmissions and no greatest timeout, one byte came after 8.9 s, so a reply of several packets always gets that bound.

| Of 1,000 replies: bytes came after 4.9 s, and the latest | 1.2 KB | 8 KB |
| --- | --- | --- |
| As it was | 11, 6.9 s | 6, 6.7 s |
| Now | 0, 3.3 s | 4, 6.5 s |
| Now, without the options of Linux 6.15 | 4, 5.8 s | 5, 7.0 s |

## What a worker's port does about lost acknowledgements

A commit waits until every held reply is acknowledged, and agents that fill their uplink lose acknowledgements. Workers on Linux 6.15 or later ask again
after 80 ms, and older ones after 200. For this, a worker's port uses Reno where the host's congestion control is BBR.

## The bound on the last held reply

1. Each worker reopens. Its held replies get permissions stamped E and are sent, while all other calls now belong to E + 1. They leave as their acknowledgements return, so the last can wait about 12 round trips, counted at 0.15 s at most.
