# What an agent's receipt proves

A receipt still settles a doubt. Since [proofs](proofs.md), it counts for nothing in samples. Since [delivery by receipt](exact-delivery.md), it leaves at once.

A host that is lost between a send and its outcome leaves the call in doubt, which refuses checkpoints. The agent's next call settles that by quoting the reply, but an agent
may run a tool for minutes, or have no next call. In a run with 60 unmodified agents, a loss of power left two doubts, and the checkpoint 15 s later was refused.

## Why not the trainer's `ack`

The first plan was to open `ack` to the rollout's key. Reading the rules for samples showed four ways in which that trains on a reply that the agent lacks.
Each is now a test in `tests/core/test_receipts.py`.

| With a plain ack | The rule for receipts |
| --- | --- |
| An acked call is never left out. But a process can read a reply that its disk snapshot lacks, and the restored agent then goes another way | A restore forgets the receipts of live rollouts. Archives keep them, so a checkpoint's samples are the same there |
| The old agent reads a held reply after the reopening. Its ack could arrive after a restore, and deliver the reply that the restored agent is owed | The reply's header names its timeline, and a receipt counts only there |
| A late ack would change samples that the trainer has read | Receipts stop counting when the rollout ends |
| An ack also vouches for every reply delivered before it, such as a stream that the agent dropped unread | A receipt speaks for its own reply alone |

A receipt that only settled doubts, and left samples alone, would have been simpler. It would also have left a rollout's last reply and its side calls unproven, which the client can prove.

## When it is sent

| Option | Cost to the cluster | Why not |
| --- | --- | --- |
| Before the reply is given to the SDK | A request and a sync for each call | The agent may be cancelled meanwhile, and would never get a reply that counts |
| At once, in the background | The same. By itself one took 3.2 ms of CPU, beside 6.7 ms for a small call | It is mostly wasted, since the next call quotes the reply |
| With the next call, or alone after 1 s | Nothing if that call quotes the reply, and otherwise one fact in its entry | Chosen |

Those figures are from `python -m tests.agent.measure`, with one call at a time on a busy machine, so no step was shared. An agent whose tools take over a second pays for
a request at each turn. A longer wait would save more of them, but it comes out of the 15 s in which a doubt should be settled.

The simulator's agents send no receipts. They are tested on one shard through restores and archives, and with real SDKs in a pause, a rolling hold and after a restore.

## Why a receipt counts for less than an ack

| A receipt | Because |
| --- | --- |
| Counts only in the timeline and life in which the reply was sent | An agent from before a restore or a rewind must not take a reply that the restored one is owed |
| Is forgotten by a restore, unless the rollout had ended | A disk snapshot may lack what the process had read |
| Counts only until the rollout ends. So close the client first | The trainer may have read the samples by then |
| Says nothing of the replies before it | The agent may have dropped one unread |
