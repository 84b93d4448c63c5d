# Safe points and long holds

A hold stopped replies, but not tools. mini-swe-agent saves its history only after a tool ends, so a disk that is copied in between has the edit and not the step.
And a hold lapsed after 28 s, where one sandbox platform needs 52 to 72 s to pause under load.

## Catching an agent in a call

`tests/clients/test_safe_points.py` copies the disks of six real mini-swe-agents whose tools take 2 s, restores them, and counts.

| Hold | Ran a command twice |
| --- | --- |
| `now` | 6 of 6 |
| `in_call` | 0 of 6 |

| Design | Verdict |
| --- | --- |
| Poll for an open call, then hold | Not built. A call of 50 ms between tools of 2 s is nearly always missed |
| Guess from the last reply whether a tool runs | Not built. It is a guess about the client |
| Hold at once, and keep that hold when the call comes | Not built. What arrives in a hold is left out of the checkpoint, so the awaited reply would be no row, and its request would prove nothing |
| Hold at once, and log a second hold when the call comes | Chosen. It needs no new rule about stamps or proofs |

With 1,000 agents whose tools take 4 to 8 s, snapshots that take no time, and a machine that was short of cores:

| `each` | Snapshots in a tool | The roll took |
| --- | --- | --- |
| `now`, 1,000 at once | 955 | 6.2 s |
| `in_call`, 1,000 at once | 0 | 15.4 s |
| `in_call`, 256 at once | 0 | 22.0 s |

The second hold inherits the first one's clock, or a reply could wait through both limits. A wait that ends with no call is not counted as a lapse, since no snapshot is lost.

Control requests outlive their clients. So a cancelled `each` could have left a wait that later became a hold with no owner, for up to 900 s.
The wait now ends when its connection does, and lets go of its rollouts.

The adapters ask for `in_call` only where a task has a snapshot function. A task that is restored and not yet started makes no call, and each save would have waited two minutes and then lost it.

## An open call was no proof

At first an open request was enough. But a connection may be dropped in silence, and a retry with no key need not end the first call. The agent then ran a tool on the retry's reply, and for about 30 s `hold` answered `held`.

| Design | Verdict |
| --- | --- |
| Trust the rollout's newest request | Not built. That one may be the dropped one |
| Ask whether any probe is unanswered | Not built. None is for the first second, and a retry is quicker |
| Write an interim response, and wait for its acknowledgement | Not built. It would save the wait, but nginx takes it for the final response |
| Require a packet from the client's kernel after replies stopped | Chosen. A client that had the connection then can get no retry's reply |

A call that arrives in the wait is its own packet. One that was open already waits for the next keep-alive probe, up to a second. A proxy's kernel answers for its client until the proxy drops it.

The oracle had asked only whether the worker still served a request, with up to 10 s of slack. It now asks whether the client still had the connection when the hold was asked for, with none.
It catches the old behaviour as a planted bug in `tests/sim/test_safe_points.py`.

## Holds of minutes

The limit is in the run's record, and the shard tells it to each reply that it withholds. A worker may not have heard of the roll yet.

We expected the proxies' and the SDKs' timeouts to be the obstacle. They were not: the examples allow an hour, and the OpenAI SDK ten minutes. It was our own socket.
A worker's kernel dropped a connection after 30 unanswered probes. A paused machine misses that reset, so its SDK goes on waiting.

`tests/cluster/measure_long_holds.py` holds 14 stock SDKs that have no retries: direct and through nginx and HAProxy, bare and under `rollbook exec`, streamed and not. Two of them drop every packet during their snapshots.

| Snapshots | Connections' patience | Held rows | Agents that went on |
| --- | --- | --- | --- |
| 45 s | 30 probes | 12 | 12, and the paused two had not after a minute |
| 120 s | The roll's limit and 30 s | 14 | 14 |
| 280 s | The same | 14 | 14 |

A worker gives that patience to all its open calls, every 5 s while such a roll is open, because only the shards know who is held and a held rollout's call may still be generating.
It takes `TCP_USER_TIMEOUT`, as the count of probes stops at 127. The kernel's count of unanswered ones is a byte, so after a long silence `presence` goes by the time since the last acknowledgement.

The proxies still drop a paused client after 3 s, which is how they show a vanished one.

## Checks

The drill's `safe-points` lost a worker, a keeper, a host and the trainer among 200 rollouts. All six promises held, over 714 cuts at safe points and 42 replies that were held for over 30 s.

Of 1,200 simulator seeds with these holds, one failed, and the oracle was at fault. A reply had been cut off before the snapshot, and its replay was the held row. After the restore an old agent quoted it,
which delivers it, since the snapshot may have it too. The oracle allowed that only for unconfirmed replies.

## In the protocol

For a safe point, the shard holds at once and lets the agent run into that hold. When a request is open and none is being sent, the coordinator asks that request's worker
whether its client has been heard since. If so, the shard logs a second hold in the first one's place. That has a new token, and goes on with the first one's clock.
