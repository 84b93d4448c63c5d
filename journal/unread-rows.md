# Rows that nobody read

## The problem

Outside testers, all models, showed thirteen ways to a wrong row under `rollbook exec` or the HTTP client, and most took no fault. First patches mended one path each, and the next tester got past three of them.
Nearly all shared two causes. A worker took a client's silence on a live connection for a paused sandbox. And an ending was answered while a reply that had its permission could still leave.

## Telling a stopped client from one that runs

| Option | Why not |
| --- | --- |
| Never count a kernel | A sandbox that stays paused through a commit would lose its held row, which the first promise gives it |
| A running client sends "not read yet" | It is a request, so it can queue behind an upload, at a restarting port, or in a worker that is itself frozen while its timer runs out. Silence would still make a row |
| It writes a byte on the reply's connection | A packet and a wake-up for each call, and a proxy may take it for a bad request |
| **It closes the reply's connection** | Chosen. The worker's kernel shows it, whatever the worker's load |

Only the last was built. [The earlier design](exact-delivery.md#a-sandbox-that-is-only-paused) had rejected closing, since the connection is by then back in a pool. So it now stays out of the pool until the agent has read.
A path that forgets to report a reply now costs an unconfirmed call, where it made a row.

A close alone cannot be told from a killed sandbox, for which no commit should wait 10 s. So the client also sends `pending-`, which only lengthens the wait.

A client must still run to close anything. As first built, every client had about a second, and a tester's script then got 22 unread rows among 100 long replies, on three busy cores: the HTTP client shares Python's lock with its agents.
So `exec`, which has a process of its own, says that it is `prompt` and gets 1.5 s. Any other client passes for paused only at the end of the whole wait, which is 10 s in a commit and 2.8 s in a hold.
One that cannot run for that long looks stopped. Its later word cannot undo the row, but keeps it out of samples.

## Endings

| Option | Why not |
| --- | --- |
| Wake the worker, and answer at once | A wake-up can be lost or early. That was the bug |
| Wait for the sends, and then act, as a rewind does | A running agent may always have another send |
| **Act, log that the sends are called off, and wait for those** | Chosen. The shard itself refuses their renewal, and overrules a worker that took the client for paused |

`"latest"` waits before it acts, since the last send's outcome decides whether it is right.

## Receipts

A receipt went to the worker in use, and waited there for up to 8 s of probes. It now goes to the worker that sent the reply, and to another after 1.5 s. One that rides on a call goes alone too once that call has taken 1.5 s.
That would have doubled the requests of agents with long generations, so a receipt rides only after a call that was quicker.

## Wrong guesses

- A retry first evicted its earlier try at once, if that had not written. The simulator showed a held reply drawn again, where it used to be replayed. A retry now only stops renewals.
- A tester of the first version found three new bugs. The late word also masked a reply that the trainer had acked by its id, in 5 of 20 runs of an agent that stops its stream early: an ending now records which call it only inferred.
  `"latest"` refused a slowly read reply whose receipt was 10 ms behind, so it now waits up to 1 s. And a stalled first try's 408 counted as its client's word that the retry's reply was unread.
- The planted bug `no_second_permission` was hidden by the new guard, so it now removes both.

## What it costs

- A commit waits up to 10 s for a running agent that does not read, where it took about 1 s and made a row. Calls flow meanwhile.
- A sandbox that stays paused through a commit keeps that waiting for about 2 s under `exec`, and 10 s under the HTTP client. Both took about 1 s.
- An agent that reads over 0.2 s late costs a connection and one small request. A call that is given up costs one too.
- The ending of a stopped agent whose reply is under way waits 0.5 s for a receipt. If its worker is frozen, it waits until that wakes or is fenced.
- The ruler's call stayed within 0.1% of its budget of instructions.
- Log frames and snapshots are version 13, and records 11. Older ones decode as they are.
