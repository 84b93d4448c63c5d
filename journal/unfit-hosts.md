# Who is unfit to serve

## The problem

An outside tester, a model, found six ways in which one bad host or model server went unblamed, or a sound one was blamed.
The worst was a [bad cable](bugs/a-bad-cable-refuses-every-checkpoint.md), which lets every small or single packet through in the end, and stalls a stream of rows.

## What was chosen

No probe was added. The knocks already send a full packet each way, twice a second, and the kernel counts what it sends again.
A process remembers its last 32 rounds with each witness. It stands aside if 7 with each lost a packet, for 24 rounds running, and each witness has a link that loses fewer than 2. Once 7 have, [5 are enough](bugs/a-bad-cable-passes-by-luck.md) for the rest of that wait.
It returns after 32 rounds with fewer than 2 losses. Standing aside needs no control store, and already moves a host's leads and its etcd member's.

On three real hosts, one run each, the bad host stood aside after 12 s with 35% of its outgoing large packets lost, and 16 s with 25% of all incoming ones.
When its own firewall dropped them, the kernel counted no retransmission, and nothing was noticed. A knock now also looks for bytes left unsent, and that case took 25 s.

| Option | Why not |
| --- | --- |
| Blame whichever shard's leader a refused checkpoint names | On paper. It needs two refusals of 8 s or more, helps no call between checkpoints, and cannot tell an overload from a cable |
| Pad the pings and the examination | On paper. It sends kilobytes over the narrow links that it judges, and a ping would wait behind its own padding |
| Stand aside at 5 losses of 32, at once | Simulated. With 20% lost on every link, a host stood aside in one seed of four, before its witnesses had noticed their own losses |
| Let a prepare drop quarantined workers in its own write | On paper. Their open sends would become doubts, and refuse that checkpoint |

Later, the same kind of tester showed that [an overload](bugs/an-overload-makes-sound-hosts-stand-aside.md) passed for a cut, and that [a slow link](bugs/a-slow-link-takes-its-leads-back.md) seemed mended once idle.
Both are now told from the same rounds. [Redirects](bugs/redirects-lead-into-a-lost-rack.md) and [model servers](bugs/a-lost-model-server-keeps-calls-for-15-s.md) no longer wait for the roster to drop a lost rack.

| Option | Why not |
| --- | --- |
| Redirect only within the rack | On paper. A rack of two hosts would put all of one's load on the other |
| Redirect to whoever answered in the last quarter second | On paper. The calls of that quarter second would still hang |
| Move calls after 3 s without an answer from the server itself | On paper. A busy server would lose its generations |

## What it costs

- A process that has lost packets in 2 of its last 32 rounds with a witness knocks four times as often.
- While every link loses packets, a real cut takes 20 s to find, and not 2.
- After a bad cable, its host's leads stay away for two minutes, even if it is mended sooner.
- A redirect waits for one round trip, and for up to a second if its worker has just been lost.
- Each connection that waits for a generation has a keep-alive every second, where it had one in five.
- A keeper reads the control store about once a second while another host's worker is silent. If a read takes 2 s, that worker is evicted up to 3 s after the store's return.
- A prepare waits up to 8 s for a quarantined worker to leave. No gate is closed meanwhile.

## What it does not see

- A cable that loses under about a tenth of its packets, or one bad link between two hosts that reach the others well.
- A link that is too slow for its leads but drops no packets.
- Any bad cable among two hosts, since nothing tells which end is at fault.
