# Delivery by receipt, through any proxy

## The problem

A worker took a socket's acknowledgement for delivery. Behind a tunnel or a balancer, that is the tunnel's. With a virtual machine behind three HAProxy set-ups,
a sandbox that vanished in a pause left an unread row in two of them. The row was masked, so training was right, but the first promise was broken, and hosted sandboxes are always behind something.

`rollbook exec` and the HTTP client know whether the agent read a reply, and already said so. The ledger just did not wait for their word.

## Where the wait is

| Option | Why not |
| --- | --- |
| The worker settles at once as in doubt, and the receipt proves the call later | Every ordinary call would pass through `in_doubt` and `unconfirmed`. Verdicts after a restore read "was once unconfirmed", the status counts doubts, and each call would have two more facts and a trail. The seal would need a timer in the shard |
| A new state, between open and delivered | Every rule that looks at states would get a case, and so would the formats of snapshots and archives |
| The receipt comes back on the call's own connection | A proxy that speaks HTTP does not keep one request's connection for the next |
| **The send stays open at its worker until the receipt comes** | Chosen |

Only the last was built. Commits, holds, rewinds, retries and readers of ended rollouts already wait for open sends, so none of them changed. A receipt that reaches the sending worker goes into the ledger with the
send's outcome, in the entry that was due anyway. One that reaches another worker proves the call in the shard, which tells the sender to stop waiting. If that message is lost, the wait runs out, and the call stays delivered.

## How long it waits

| While | It waits | Because |
| --- | --- | --- |
| Nothing needs the outcome | 3 s | Holds and rewinds count on sends ending by then. A later receipt still delivers the call |
| The gate is closed | Until it opens | A sandbox may be frozen just after `prepare`, a moment before its receipt would leave |
| A checkpoint needs it | 10 s | As for a lost acknowledgement. Calls flow meanwhile |
| A retry or an ending has come | 0.5 s | The retry shows that the client lacks the reply. An ending races with the last receipt |
| The socket was reset | 0.5 s | A proxy may reset a connection whose reply it has passed on |

**A prepare waits for no receipt.** One agent whose event loop is blocked would otherwise hold the whole fleet for up to 3 s. Nothing is gained by waiting, either: a reply that a tunnel keeps until after
the snapshot is read later and is then a row, and the restored agent's repeat gets it by its key. So `prepare`'s `delivered` count may lack the last few replies. The commit's has them.

## A sandbox that is only paused

"Only a receipt" and "a paused sandbox's held reply is a row" conflict if the trainer commits before it thaws the sandbox: a frozen process sends nothing. An existing test does just that, and it worked with the socket's rule.
Behind a tunnel, frozen and vanished look the same, so the call is unconfirmed, and a restored agent draws it again.

Without one, they do not. The client names its own socket in the request. If the worker sees that same address and port, the acknowledgement is from the sandbox's own kernel. That is a comparison and no guess: a proxy or an address translator
makes it fail, which only costs the wait. So a send that a checkpoint needs is delivered if that kernel took all of it, and answers a keep-alive probe once the receipt is 0.5 s overdue. Such a commit takes a second or so.

This needs a running client to say when its agent left a reply unread, or it would pass for paused. Closing the connection was the first idea. But the connection is by then back in a pool, perhaps under another rollout's long generation,
and a proxy would not pass the close on. So the client sends the receipt with `unread-` in it. An earlier release takes that for an unknown call, and ignores it. It also spares a commit its 10 s wait.

## What it costs

`python benchmarks/receipts.py`: 4,000 agents with the HTTP client, 480 calls/s of short histories, 3 hosts of 4 workers and the agents on one machine of 32 cores, and about 1,060 held replies in each pause.
The stall is the prepare, and then the time until the last held reply is read. Each figure is the median of three alternating runs' medians, in seconds, with the worst checkpoint in brackets.

| Rule | Prepare | Last held reply | Stall | Commit | CPU a call |
| --- | --- | --- | --- | --- | --- |
| The socket, with receipts after 1 s | 0.029 | 0.103 | 0.135 (0.152) | 0.098 (0.113) | 6.6 ms |
| The receipt | 0.029 | 0.124 | 0.150 (0.386) | 0.204 (0.598) | 6.8 ms |
| The receipt, as first built. Another set of runs, where the socket's stall was 0.123 (0.136) | 0.132 | 0.118 | 0.252 (0.388) | 0.199 (0.329) | 6.4 ms against 6.8 |

So the median stall is 15 ms longer, and the worst is clearly worse in both sets. The likely cause is that the first receipts compete with the last replies, but that was not traced. Calls flow during the commit.
The CPU is within the runs' spread: these agents' tools take 2 s on average, so most receipts went alone before too. Agents with quicker tools now pay for a request a call, which was not measured.

The first version's prepare took 0.1 s longer, though it waited for no receipt. A shard still counted those sends as open, so the coordinator took its slow path, and waited for outcomes that are synced lazily.

## What went wrong on the way

- Receipts now go alone after 10 ms, and not 1 s. A worker that is behind says so on every answer but a call's, so each receipt would have moved its rollout, where the worker meant to move a share of them.
- The HTTP client counted a stream as read at its last event. A harness that stops at `finish_reason` would have had every reply abandoned until it was quoted, and `"latest"` refused. The end is now the event that says why the reply ended.
- The first rule for "a checkpoint needs it" was the gate's stamp. In a roll the shard picks the stamp, so a released reply waited 3 s and not 10. A script caught it.
- A paused sandbox at first needed only a connection that looked open after 0.5 s. The simulator let one vanish 5 ms after its kernel took the reply, before any probe had left, and it got a row.
- A sandbox that ends with its agent may never send its last receipt. `"latest"` therefore accepts a call that lacks only that. It refuses one that the client reported unread.

In the simulator, a quarter of the seeds have such clients, mostly behind a tunnel that acknowledges everything and passes on no close.

## Which known issues these clients can end

The question for each was whether the relay knows something that the ledger does not. It knows the agent's own order of requests, and which replies were read. It never knows which were used.

| Issue | Outcome |
| --- | --- |
| `"latest"` names a request that came late, or passes over one that a worker rejected | Ended for `InSandbox`. `exec` notes the reply to the agent's last request in a file, before it hands that over, since the sandbox may end before any receipt leaves. `"latest:ID"` needs both to agree. The id alone would have lost the ledger's check for parallel draws. The price: a reply that only a rejected request quoted is masked |
| A lost draw becomes a row, since a longer one was cut to its text | Ended. Such a client's ambiguous quote delivers nothing, and its receipt does. A moved image's calls carry its last 16 receipts again, and under a key of the present life those deliver what the checkpoint has as unconfirmed. An agent that was restored from its files alone has no receipts, so there the call stays unconfirmed |
| An edit or a window makes a history equal another call's | Not ended. Both replies were read, so a parent that the relay named would be a guess from the same text. Calling a link `ambiguous` whenever the agent has read another reply would split every best-of-n and every sub-agent. An invisible mark in the text would change what tools are given. The sample is exact all the same: it trains on the very tokens that are in the history |
| A clone shares a key | `Runner` gives no key twice, and the old one is refused after a rewind or a resume. A process that copies itself inside the sandbox is a branch of the agent that is judged, and is rightly trained on. Numbered requests would expose a copy that someone makes outside `Runner`, but not that one, so they were not built |
| A late packet arrives in a pause | It does, and no row is wrong: the receipt makes it one, a snapshot from before it asks again under its key, and one from after it quotes it. A client cannot drop it, since it has not heard of the pause |
| A bare mount point passes for a new archive | Ended. The trainer's folder says which archive had its checkpoint, and a resume is refused if that one is empty |
| SGLang's token in flight | `publish` never pauses `in_place` |
| Two disks lose what they had synced | Not ended. A receipt could show the loss, but not bring the row back |
