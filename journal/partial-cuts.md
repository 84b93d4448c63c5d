# Hosts that are only partly cut off

## The problem

A check from outside put one firewall rule on one of three hosts, so that it could dial the others and they could not dial it. After 25 s,
19 of 60 calls on a healthy host got a 503, no checkpoint could be prepared, and the bad host's `/healthz` was 200. A blocked keeper
port, a host that could not dial, and dropped large packets did much the same. A worker that was cut off took 12 s to refuse a call.

Every sign of life was weaker than what a call needs. Followers heard the leader on a connection that the leader had opened, and heartbeats
are small. A worker could join if it could dial out, and was evicted if it could not be dialled, so it did both every 4 s. The simulator
missed all this because its cuts depended only on a message's direction.

## The options

| Option | Verdict |
| --- | --- |
| Pad heartbeats, and send them on connections that followers open (argued) | It mends elections only. It misses a rule that stops only new connections, and tells a worker nothing about itself. |
| Depose a leader when workers report timeouts (argued) | An overloaded leader looks the same, and deposing it makes the overload worse. |
| A fresh TLS connection with a padded request (argued) | It needs several turns of both event loops, so a busy process fails it. |
| A *knock*: a fresh TCP connection and one full packet, in each direction (built) | Kernels answer it, and its result says what is wrong. |

Each process knocks at another host's keeper twice a second, and asks it to knock back. Silence from that keeper's *process* counts for nothing.
The request travels on a connection of its own, because one dropped packet holds up everything behind it on a shared one, and a new TLS handshake
needs large packets too. A process that fails with two hosts stands aside, and the cluster treats it as it treats a silent one.

Three rules keep this from doing harm. Each was argued first, and the last two have scripts in `tests/sim/test_reach.py` that fail without them.

- A leader that is cut off only invites a takeover. If it stepped down, two followers that were restarting would find nobody to catch them up.
- A witness whose own knocks all fail excuses the asker. Otherwise a rule against new connections on every host would stop a cluster that still works.
- A keeper whose own knocks all fail does not evict workers for being cut off, since the other keepers may just be down.

## What it costs, and whether it cries wolf

These are single runs with three hosts in network namespaces, on 32 cores with a load of 35 to 60 from other work.

| Trial | Result |
| --- | --- |
| Idle for 30 s, with four workers a host | A keeper used 5.2% of a core against 4.4% with no knocks, and a worker 0.85% against 0.68% |
| For 45 s, random sets of processes frozen for 0.2 to 3 s | No process stood aside, and 593 of 593 calls were served |
| Four keepers killed in turn | None stood aside, and 1,076 of 1,076 calls were served |
| 10% of one host's packets lost each way for 40 s | None stood aside, and 1,339 of 1,339 calls were served |
| 25% lost likewise | One process stood aside once, and 859 of 859 calls were served |

[Earlier figures](earlier-figures.md#partial-cuts) has the times to ride out each fault.

## What the first version missed

- **etcd's leader goes on leading** when its large packets are dropped, and commits nothing. With a limit of 600 bytes and the member left alone, no checkpoint
  committed in the 110 s until we ended the run. Its node now freezes it. Stopping it would have made it wipe its disk and rejoin.
- **We nearly removed that freeze.** It seemed to make no difference, because the edit that was meant to turn it off had not applied. Reading those logs showed a real fault:
  the freeze waited behind a request to the stuck etcd, and came after 3.8 to 4.9 s. Checkpoints were back after 5.2 to 6.8 s, and now after 4.2 s at worst.
- **A write that went to etcd's old leader** waited out its 3 s. It is now given up once etcd answers under another leader.
- **A host cut off from only two or three of the four others** flapped, or failed calls, in the simulator: up to 41 evictions in 35 s, and 20.5 s for a checkpoint.
  One random keeper served as the second opinion and as the detour, and it was often cut off too. Now up to three are asked, and a detour is kept until a knock shows that the
  direct way works. In 400 such runs, the worst call took 3.3 s, the worst checkpoint 3.0 s, and no run had a second eviction.
- **A lead kept going home** over links that dropped the home's large packets, up to 8 times in 35 s. Both halves of a takeover's survey are now padded to a full packet.
- **A call at the closed gate** of a host that was then cut off waited 28 s for the pause's timer. It is now refused with the others.
- **A copy that was being removed could depose its leader**, since it fences itself with the next term. One of 1,440 timed seeds showed it, when the needless takeover had to wait for
  the cut-off host.

## What is left

- A knock's packet is at most 9,000 bytes, so a path that drops only larger ones is not noticed.
- Only peer ports are tried. A blocked way to the model servers [shows in `/healthz`](bugs/healthy-with-no-way-to-the-model.md), and a blocked agents' port does not.
- An etcd that rollbook does not run is not frozen, and the simulator's control store has no members, so only the tests in namespaces cover etcd.

## The rules as built

A bad firewall rule or MTU can leave a host's heartbeats flowing while nobody can use it. So twice a second, each keeper and
worker opens a new connection to another host's keeper, sends one packet of the full size, and has that keeper do the same in
return. A process is *cut off* once this has failed with two hosts for about 2 s. Kernels answer these connections, so a busy
machine or a change of leader does not cause it.

| The process is | While it is cut off |
| --- | --- |
| A worker | It answers new calls, and those that wait at its gate or for the ledger, at once with 503 `ledger_unavailable`, and its `/healthz` is 503 with the reason. It leaves the roster, which refuses a pause under way, and it does not join again. |
| A keeper | Other hosts take over the shards that it leads, and it takes none back. Its copies go on following if they can. |
| An etcd member that rollbook runs | If large packets are dropped, its node freezes it, because it could otherwise go on leading and commit nothing. |

## What the status says of a partial cut

A bad firewall rule or MTU can leave a host's heartbeats flowing while nobody can use it. A worker that is cut off then leaves the roster, fails `/healthz` and answers 503 `ledger_unavailable`. Other hosts take over the shards of a keeper that is cut off.
`rollbook status` names the host and a reason, or lists it as silent if it can neither dial nor be dialled.

| The status says | Look for |
| --- | --- |
| `the other hosts cannot connect to its peer port`, or such connections `are refused` | A rule that stops connections to that host's [peer ports](../docs/reference/configuration.md#ports), even if only new ones. |
| `it cannot connect to the other hosts` | A rule that stops its outgoing connections, or a failure of its DNS. Every other host may also be down. |
| `the other hosts' keepers refuse its connections` | A rule that rejects them. Every other keeper may also be stopped. |
| `large packets` to it or from it `are dropped` | An MTU that is larger than the path allows. |

If every host has the same trouble, none stands aside, and calls go on as far as the old connections allow. If only the link
between two hosts is cut, their requests go through a third.
