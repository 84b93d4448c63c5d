# Sockets that outlive their worker

## The problem

From `prepare`'s answer to the reopening, no reply may reach a client. A worker gave its kernel a whole reply, and reset the
connection if the client took nothing for 3 s. That reset needs a running process. A test from outside killed or stopped a
worker while one client was not reading and another's packets were being lost. Both replies arrived whole, up to 6.1 s into
a later pause. The checkpoint lacked them, so both agents got 410 after a restore. The wait for a fenced worker covered only
what its process could still write, and the simulator's sockets stopped with their process.

## Options

These are from Linux 7.3 on a busy machine, in a private network namespace with an MTU of 1,500. Each case had 100 connections,
and nothing touched the sending sockets after the write, as if the worker had frozen. The figures are the replies that became
whole more than 4.9 s later, which is how long a `prepare` now waits after a fence.

| The client | As it was | `TCP_USER_TIMEOUT` of 2 s | A lease (chosen) |
| --- | --- | --- | --- |
| Reads 100 KB at 12 KB/s | 100 | 100 | 0 |
| Gets no packet for 3.6 s | 100 | 0 | 0 |
| The same, dropped by the sender's own firewall | 100 | 0 | 0 |
| Loses 25% of packets each way, 14 KB | 3 | 0 | 0 |
| Loses 50%, 14 KB | 10 | 0 | 0 |
| Loses 25%, 100 KB | not run | 1 | 0 |

- **A timeout alone** starts again at every bit of progress, so it does not bound a reader that trickles.
- **`SO_LINGER` 0 alone** (argued) does nothing for a frozen worker, whose sockets are not closed.
- **Keeping back only the last byte** (argued) lets a client read all that matters of an event stream in the pause. If done for
  every reply, it also adds a round trip to every call.
- **A kernel timer that kills the worker** (argued) is an exact bound, but turns every long stall into a crash.
- **A lease** has three parts. The kernel gets only what the client's window and the congestion window let it send at once, and
  the worker keeps the rest. The worker sends more only under a permission that is less than 2 s old, and asks the shard again
  when it is older. While any bytes are unacknowledged, the socket has `SO_LINGER` 0 and a timeout that ends 3.5 s after the
  permission was asked for.

The timeout is taken off as soon as the bytes are acknowledged, because Linux also applies it to keep-alive probes, and it would
cut off a sandbox that is frozen for its snapshot. When the kernel gives up, that counts as silence and not as a reset.
A worker may also freeze between its look at the clock and its send, so it [sends under a cork, and looks afterwards](bugs/worker-that-freezes-as-it-sends.md).

## What we had wrong

We first left out `SO_LINGER`, expecting the timeout to cover a dead worker too. With 50% loss, one reply of 100 then became whole
after 5.6 s, probably because Linux allows another retransmission after partial progress. With `SO_LINGER` 0, no byte arrived after
the close. A frozen worker still has that tail: the latest byte that we saw came after 4.9 s, with 50% loss. It is covered because a
frozen worker is fenced only after 3 s of silence, and the wait of 4.9 s starts then. [A larger sample](commit-tail.md#what-else-changed) later showed 6.9 s.

## What it costs

An ordinary reply is still written at once, with four more system calls. In three runs on the same busy machine, writing and settling
2 KB took 41 to 44 µs, where it took 31 to 36. A reply that outgrows a new connection's first flight waits a turn of the event loop for each
further one: at the median, 300 KB arrived in 5.6 ms and not 0.4, and 3 MB in 15 ms and not 2.5. A busy worker's turns are longer, which was not measured.

Honest readers of a live worker, counted as whole replies of 100:

| The client | As it was | With the lease |
| --- | --- | --- |
| Reads 100 KB at 12 KB/s | 100 | 100 |
| Loses 5% of packets each way, 300 KB | 100 | 100 |
| Loses 25%, 2 KB | 96 | 96 |
| Loses 25%, 100 KB | 84 | 73 |

The last row is worse, in one run of each. Those clients get an error and ask again, and their reply is replayed. After a lost send, `prepare`
waits 4.9 s where it waited 2.8 s. Workers need Linux 5.4, which first reports a client's window.

## The timing as built

- **A lost worker is fenced by time, and so is its kernel.** A worker sends only under a [permission](../docs/protocol.md#a-call) that is less than 2 s old. It gives its
  kernel only the bytes that can leave at once, and the kernel stops retransmitting them 3.5 s after the permission, or as soon as the worker dies.
  So when a shard gives up a permission, because its worker was fenced or the run was restored, `prepare` waits until 4.9 s have passed,
  even if the doubt is settled sooner. That allows one host's clock to run 1.4 times as fast as another's. The wait normally comes before the gate closes. A keeper that restarts
  cannot tell how old a lost send in its log is, so it counts the time from when it reads that entry.
- **A reply can still come late** if the network keeps a packet for seconds, or if a worker's whole machine stops along with its clock. On a link that loses half its packets,
  a frozen worker's kernel was seen to send 7 s after the permission. Fencing that worker and the wait take 7.9 s together. A [renewed lease](lost-packets.md#what-it-costs) can overrun that. A call that comes late was in doubt meanwhile, and never guessed.
