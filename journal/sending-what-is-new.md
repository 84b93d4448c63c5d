# Sending only what is new

A call resends about 250 KB, of which about 12 are new. After a reopening or a restore those bytes fill the agents' uplink, and [a plain proxy is nearly as slow as we are](limited-links.md).
No change to the worker alone can lower that floor. `rollbook exec` and the HTTP client stand between the agent and the link, so they can.

## The design

The client cuts a body into pieces, lists their digests, and sends those that it has not sent before. The worker hashes what comes, files it under the rollout, and joins the list.
It trusts no client's digest, so forgetting or damage can cause only a miss. [The manual](../docs/failover.md#sending-only-what-is-new) has the format.

We ran three real agents through a short scripted session, and worked out what other designs would have sent. These are mean bytes over the 3 to 6 requests of over 16 KiB after the first. Only the last design was built.

| | Claude Code | Codex CLI | OpenCode |
| --- | --- | --- | --- |
| The whole request | 75,170 | 43,304 | 29,331 |
| What follows the start that it shares with the last request | 70,868 | 18,608 | 19,149 |
| What lies between a shared start and a shared end | 26,784 | 18,605 | 5,458 |
| New blocks of 4 KiB, at fixed offsets | 71,074 | 20,094 | 21,139 |
| **New pieces, cut by content, with all the digests** | 6,212 | 7,113 | 1,354 |

An edit against the last request has two more faults. After a restore, the client's last request is not the worker's. And an agent that starts from a disk has no last request at all.
Pieces need no special case for either: an old history is made of pieces that the worker still has, and a client that knows nothing begins with digests alone. The price is one miss at each rollout's start.

A rolling hash would take a step of Python for each byte, and `exec` has only the standard library. So cuts come after JSON's keys, which `bytes.split` finds, and every 8 KiB within a long value, which serves token ids.
Cutting and hashing 236 KB takes the client 0.57 ms.

A miss names what is lacking, so a worker that has an earlier part of the history gets only the rest. If the resend misses too, as it may behind a proxy, the whole request follows, and so do the next 64.
At first that was the only way back to whole requests. But with many workers in turn, each miss asks for everything and no resend ever misses, so every call would have paid a round trip. Four misses in a row now count too.

## What it gains

`benchmarks/reopening.py` at `870dba00`: 1,875 rollouts on three workers, on five cores of a busy machine, with each rollout kept at one worker. The runs alternated, three of each, with two checkpoints in each. Times are in ms.
The rig's agents speak the format, with cheaper cuts of their own. They forget what they had sent at the restore.

| Each of three runs | Whole | Only what is new |
| --- | --- | --- |
| The worse stall | 574, 1,313, 721 | 335, 484, 496 |
| Hosts' TCP timeouts after the worse reopening, a count | 1,816, 1,936, 1,988 | 0, 0, 0 |
| p99 of waits in the 3 s after the worse reopening | 1,074, 1,339, 1,212 | 351, 441, 408 |
| A restore's first calls: the median | 3,860, 3,625, 3,869 | 1,366, 1,885, 2,003 |
| The last of them | 15,736, 13,188, 13,486 | 2,730, 3,388, 4,281 |
| Connections that broke in the restore | 7, 7, 6 | 0, 0, 0 |
| GB on the uplink, with every agent's first history | 4.70, 4.75, 4.66 | 0.80, 0.80, 0.80 |

The uplink now drops nothing. A restore's 1,875 calls take about 12 ms of CPU each from start to end, which is 4.5 s on five cores, so CPU is the next floor.

With a random worker for each new connection, in one run each, the worse stall went from 691 to 598, that p99 from 1,353 to 822, and the restore's last call from 13,755 to 6,751. Nearly every restored agent missed once.

Pieces are only in memory. Restarted workers and other clusters now [find them in the ledger](histories-from-the-ledger.md).

## Misses around a pause

At 40,000 rollouts, about 8,800 calls lacked pieces in each cycle of 21 s. The rig now gives each miss its cause, and we found none that is the worker's own.

| Cause | |
| --- | --- |
| The rig replaces one waiting agent in 100, each second of a hold, by one with a made-up history that no ledger has. By that rate, about 3,000 a cycle | The rig's. It now sends such a history whole, as a real first call is sent. With `--real 1` there were none |
| The rollout has moved to another worker, because its own was behind or had failed. It misses again when it returns | The price of a move. The new worker reads the ledger first, and asks for the rest |
| At the worker that served its last call | None, in a run of 100,000 on 32 hosts or in any on one machine |

In that run of 100,000, all 2,375 misses in a pause and its reopening were at another worker, and so were all 1,647 in the seven seconds before it. So a pause adds none. The earlier run recorded no causes, so the rest of its 8,800 can only be put down to moves.

## What it does not gain

**We expected the worker to spend less CPU. It spends up to 3% more.** In five runs of `beside.py rate --kind tools --rate 50`, on loopback and without TLS:

| The worker's ms a call | | | | | |
| --- | --- | --- | --- | --- | --- |
| Whole | 8.39 | 7.16 | 6.15 | 8.09 | 6.46 |
| Only what is new | 8.56 | 7.36 | 6.33 | 8.09 | 6.64 |

There was little to save: a profile has the kernel's share of the worker falling only from 10.4% to 9.5%. Rebuilding 236 KB from 71 pieces takes 44 µs with warm caches, against a floor of 17 for one copy and the hash of what is new.
A real saving needs the later passes over the history to know which bytes are unchanged. That [came later](calls-through-our-clients.md). Over HTTPS there is also less to decrypt, which we did not measure.
