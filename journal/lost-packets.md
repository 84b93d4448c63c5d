# Lost packets, and what proves them

**Decision:** a send that is held up renews its lease, and a commit waits 10 s for an acknowledgement. The drill excuses a call only on the word of that call's own socket.

## The problem

The drill failed at [40,000](bugs/a-timed-run-lacks-three-held-replies.md) and [100,000](hundred-thousand.md#the-whole-run) rollouts in three ways, and its record could not tell a lost packet from a worker's fault.
`tests/network/measure_losses.py` reproduces each, by dropping agents' packets in a namespace. That shows what can cause them. Those runs kept no such evidence, so they stand as failed.

Each figure is of one run, on a busy machine with Linux 7.3.

| It showed as | Reproduced by | Cause |
| --- | --- | --- |
| A held reply that was read is no row | Losing acknowledgements for 5 s from the commit | The system's. It gave up too soon |
| A reply that was read is abandoned | Losing all but resets, eight times for 0.3 s: 57 unconfirmed calls | The acknowledgement and the whole next request are lost, and the reset of that request is not |
| A call waits over 30 s | Losing some connections' large packets for 28 s: 30 calls | The upload. The client's timeout doubles, so one was stuck for 53.5 s, and then reached the model in 0.04 s |

The worker reads the count of acknowledged bytes after a reset too, so one byte of the next request proves the reply.

## A reset alone proves nothing

The second has no fix. A reset acknowledges the whole reply, and Linux shows that number to a raw socket, so we tried reading it there.
But a client that closes with its reply unread sends a reset too. `tests/network/test_lone_resets.py` captures both, with all else dropped:

| The client | Its reset's sequence number, from the handshake | Acknowledges | Flags |
| --- | --- | --- | --- |
| Reads 2,000 bytes, and resets | 0 | 2,000 | RST, ACK |
| Closes with them unread | 0 | 2,000 | RST, ACK |
| Reads them, sends 24 bytes of a request, and resets | 24 | 2,000 | RST, ACK |
| Sends 24 bytes, as TLS does to say goodbye, and closes with them unread | 24 | 2,000 | RST, ACK |

Its socket is gone by then, so nothing more can be asked. Believing the number would make a row for a client that gave up, so the call stays unconfirmed until a quote, a receipt or an ack.

## The wait was not even 3 s

The kernel's [lease](lost-workers-sockets.md) ran from the permission, less two of the connection's timeouts. So the most congested connections got the least time:

| The connection's timeout | The kernel gave up, under a permission 0.1 s old | 1.5 s old |
| --- | --- | --- |
| 84 ms | After 3.3 s and 11 tries | 1.9 s, 10 |
| 1 s | 2.5 s, 2 | 1.0 s, 1 |
| 2 s | 1.0 s, 1 | 1.0 s, 1 |

Now the sum uses the bound of 1 s that the worker itself puts on the timeout. And a send that is unacknowledged after 0.25 s renews its permission whenever that is 2 s old, and raises the kernel's timeout to match.

| 600 rollouts, two commits | Unconfirmed calls, summed over both | Commits, s | Now | Commits, s |
| --- | --- | --- | --- | --- |
| A quarter of the connections lose all that they send for 5 s | 12 | 3.4, 3.1 | 0 | 5.6, 5.6 |
| All agents share 40 packets a second for 5 s | 97 | 3.1, 3.3 | 0 | 5.8, 5.7 |
| The first, for 13 s | Not comparable | | 9 | 10.1, 10.1 |

| Option | Verdict |
| --- | --- |
| Wait longer, and retransmit no more (argued) | Only a retransmission asks again |
| Wait for a number of tries (argued) | A near client has had eleven after 3 s, so a longer outage still loses its row |
| Wait 27 s, as for a slow reader (argued) | One client that vanishes just before a reopening would cost the trainer that long |
| 10 s for every reply (argued) | A prepare would stall every call for it. Outside a commit, a later quote makes the row |
| **10 s while a commit waits** | Calls already flow. No measurement picks 10 over 8 or 15 |

## What it costs

- A client that vanishes in the last second before a reopening makes that commit take 10 s and not 3. Its own retry waits as long.
- The kernel's timeout starts again at any progress. A running worker then takes the extension back, but a frozen one cannot.
  We lost every packet for 8.3 s, froze the sender, and then lost half. Of 1,000 replies of 8 KB, two had bytes arrive over 7.9 s after their last permission, when a pause could have begun. The latest came after 10.5 s, and 7.2 s with no renewal.
  Replies of one packet had none. That takes two failures at once, and such a call is in doubt.

## The drill's evidence

Each client reads `TCP_INFO` twice a second while something is outstanding. It sends nothing, so the load is the same.

| It records | From | Which excuses |
| --- | --- | --- |
| `stuck_s` | Looks at which its request was unacknowledged, though the worker's window was open. A worker that does not read shuts it | That much of a wait, unless the row itself shows over 30 s |
| `Unheard.cut_s` | A reset before anything that it sent after the reply was acknowledged | An unconfirmed reply, if the reset came within 2 s of the reply or its last copy |
| `Unheard.for_s` | Copies of the reply, or its own packets going unanswered | An unconfirmed reply after 1 s. A held one needs signs 6 s into a commit of 10 s, and must be named |
| `unprobed_s` | No packet at all from the worker | Nothing. It would explain a client that missed a reset |

Any answer from the worker's kernel withdraws an excuse, since every packet of the client's carries the acknowledgement. Rows keep `arrived_at`, `started_at` and `cause`, and violations print all of this.

| A planted fault | Beside | The drill |
| --- | --- | --- |
| A worker overlooks one acknowledgement in ten | 5 s of lost acknowledgements | Fails promises 1 and 2, and excuses no held reply |
| It keeps 20 calls for 33 s, and misdates their rows | 28 s of lost uploads | Fails 20 calls, and excuses 30 |

## What we had wrong

- With agents that think for 0.5 s, the overlooked acknowledgements broke no checkpoint, since quotes made the rows in time.
- We took any later quote for proof. Two calls failed so, and in a run with more resamples all five that failed had an equal twin, which the quote fits as well.
- A reply of one packet had no bound on its timeout, so it was repeated after 3.2, 6.0 and 9.6 s. A renewed lease now bounds it at 1 s too.
- A reset that came after the first lease was taken for the kernel's giving up, so the commit waited out its 10 s and the call was in doubt.
- A server that read slowly, with nothing lost, had up to 1 s in 10 excused. `stuck_s` now needs a retransmission. It still cannot tell the network from a host that drops packets, as for a full accept queue.

## On one starved machine

Starvation alone did not reproduce them. We ran eight hosts of two workers, with their agents and stub, on four shared cores:

    rollbook drill scale today --hosts 8 --workers 2 --rollouts 4000 --first-kb 4 --last-kb 30 --processes 3 --checkpoints 6 --hold 7 --warm 15 --play 6 --restores 1 --roll 15

Calls were up to 11 s late, and the kernel retransmitted 16,811 segments. All six promises held, over 8 checkpoints, 14,553 held rows and 77,081 replies.
On the same cores, `measure_losses acks` left no call unconfirmed. `resets` left 40 that had been read, each named as unconfirmed.
