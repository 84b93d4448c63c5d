# The control store

The roster, shard terms and checkpoint decisions need one linearizable compare-and-set. No model call touches it. It
has about 35 small live keys, written rarely, and 80 to 300 processes that each wait for a change and read them again.

All figures come from throwaway scripts on one shared virtual machine, over loopback, with every replica on one disk.

## Which store

| Option | New write after the leader is killed; frozen | Verdict |
| --- | --- | --- |
| etcd 3.5.30, default timers | 1.2-1.7 s; 1.0-1.4 s (measured, 5 trials) | Chosen: Debian and conda-forge both package it |
| NATS 2.15.1 | 4.1-5.3 s; 6.5-8.4 s (measured, 5 trials) | Too slow for a 30 s pause budget |
| PostgreSQL 18.6 | No failover of its own | Needs a second system to elect for it |
| A Python Raft library | Not run | The maintained one never syncs a vote (read in its source) |
| Our own consensus | Argued | The riskiest code we could write, for a store that is off the hot path |

With a 30 ms heartbeat, a 300 ms election timeout and pre-vote, on 3.4.23, the first swap succeeded 0.34-0.61 s after
a kill and 0.31-0.57 s after a freeze (5 trials each, the client preferring the lost leader). No swap raised an error.

One machine should need no server installed, so SQLite sits behind the same three methods and passes the same tests.

## Talking to etcd

Two Python clients were tried with their member frozen. aetcd hung, and etcd-client-py kept failing a third of its
calls; both lost their watches. So we use the JSON gateway over aiohttp.

- **Reads race.** After 150 ms without an answer the next member is asked too, and the winner is preferred from then on.
- **A swap is sent once.** A second copy of one that applied would fail its own comparison and report "not applied".
  To keep unknown outcomes rare, a racing read first finds a member that works at that moment.
- **Reads go through the Raft log.** etcd fixed stale reads after a process pause only in 3.4.42, 3.5.28 and 3.6.9,
  later than the stable packages. We did not reproduce that bug. A transaction with a write in its unused branch avoids
  the affected path: 3.4 ms a read against 2.9 ms, and 0.52 of a core against 0.43 for 80 idle waiters (one run each).
- **A wait watches two members**, because a frozen member and a quiet store look alike. Each wait opens its own
  watches and gives up within 5 s, so no long-lived stream can go silent unnoticed.

| Store | Waiters | Write to re-read, p50 / p99 | Idle cores: store; all waiters |
| --- | --- | --- | --- |
| SQLite | 80 | 24 / 28 ms | 0.03; 0.04 |
| SQLite | 300 | 74 / 108 ms | 0.13; 0.19 |
| etcd 3.4.23, three members | 80 | 25 / 72 ms | 0.39; 0.08 |
| etcd 3.4.23, three members | 300 | 68 / 108 ms | 1.08; 0.30 |

We expected idle waiting on etcd to be nearly free. With waits of at most 3 s it took 0.55 and 1.74 cores, of which
about 0.15 is there with a single waiter. Hence 5 s. Long-lived watches should cut it further, and were not tried.

## SQLite and frozen hosts

A simulated host can be frozen at any instant, and a frozen process keeps its file locks. The options were argued, and
only the last was built.

| Option | Problem |
| --- | --- |
| Every process opens the file | One frozen writer blocks every takeover, just when one is needed |
| Writes in a short-lived child with its own session | WAL readers also take exclusive locks for a moment, in recovery and on close |
| A permanent child for each process | 300 more interpreters, all polling for changes |
| One broker in its own session | One more process, which has to come and go unattended |

Whoever finds the broker missing starts one, a file lock picks the winner, and it exits with its last client. It sees
every write, so waiting needs no polling. A test freezes a busy writer at 100 or more seeded moments and swaps past it.

## A member's disk cannot be trusted

In the store comparison, etcd lost all 200 acknowledged writes in 6 of 6 trials when one member came back with an old
disk together with another that had missed those writes. With the disk intact it lost none. An old disk looks
healthy from inside, so while the other two have a quorum a member never restarts from its disk: it is removed and
joins as a learner. That takes 0.8-1.2 s (10 trials). The cost is that for that second the cluster has two voters and
needs both, which is no worse than while the member was down.

An empty disk is harder, since a first start and a lost disk look the same. These were argued:

| Option | Problem |
| --- | --- |
| etcd's static bootstrap | After a power cut, the empty member comes up under its old identity with no memory of its votes |
| A marker file | It is lost with the disk |
| A separate command to create the cluster | A step to forget, and to run twice |
| All three bootstrap once all three say they are empty | The first to start stops being empty, and the rest cannot tell it from a survivor |
| The first host founds alone once the other two say they are empty | For a moment there are fewer than three voters |

We chose the last. The other two enter by the ordinary rejoin, so every first start exercises that path. Clients refuse
the store until its format key exists, and the founder writes that key only once all three vote.

The first version let both joiners ask at once. One request got no answer, as happens to the second of two concurrent
membership changes, and the start stalled for its 3 s timeout. They now take turns.

A member with data and no quorum to ask still has to trust its disk. So two old disks can make a quorum that has lost writes. The cluster then stalls: no worker
joins until a shard's copies have vouched for the store, and a member whose host has seen a later version keeps its data and stays out.

etcd does not check what it reads from its file, so every value has a CRC, and a read that fails it goes to the next member. etcd's own corruption check was argued
against, since its alarm stops all writes until an operator comes. Each supervisor compares its member with the other two instead, and rebuilds it if it is outvoted.

## How a member comes back

The etcd member decides what to do before each start, and logs it:

| The other members | This disk | What happens |
| --- | --- | --- |
| Have a quorum | Anything | The member is removed and wiped. Unless another host has its place, it is added as a learner and promoted |
| Have no quorum | Has data | It starts from its disk |
| Are all running with no data | Empty | A new cluster forms |
| Anything else | Empty | It waits, and logs for whom |

A member that gives no answer to ten checks in a row, 1 to 2 s apart, while the others have a quorum is killed, and starts again by this table. The status names it until it votes.

One damaged member is passed over, and rebuilt within five minutes. A host that comes back with no copy that counts has a file named `filling`, and fails `/healthz`, until every shard has all of its copies.
