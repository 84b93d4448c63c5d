# Rewinding one rollout

**The problem.** Sandboxes die a node at a time, and a restore took the whole run back. A trainer that resumed one sandbox from its snapshot left
the lost turns in the ledger, and they were trained on with the final reward. Proof alone masks them, but keeps them as rows, does not owe the
held reply, and lets the dead node's harness finish the rollout.

**The design.** A rewind is a deletion and a restore of one rollout, dated at one epoch, in one entry of its shard's log. Checkpoints before that epoch
hold the old life, and the others the new. Digests stay cumulative: at that epoch the old life's calls are subtracted and the new one's added.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is it recorded? | In the shard's log alone, so a repeat on any worker finishes a request that half failed | The control store, which would make batches atomic, but puts rollouts' ids in etcd and races with endings |
| Where do past lives go? | In a list on the timeline's branch. Only reads of a checkpoint ask which one | A timeline for each rewind, which fences everyone. Branches keyed by life, which changes every lookup and stored card |
| What stops a late copy? | Compare-and-set on the life. A refusal that time could undo, for a future life or epoch, is logged | The request's id alone. Two controllers that see one death would both rewind |
| What is `life` in a `finish` that names none? | 1 | The present one, or one that the client remembers. Either takes the dead agent's reward |
| The key's random part | A digest of the request's id, so a repeat gets the same key | A stored key, or a fresh one, which makes one agent look like two |
| A send under way | It is waited for | Giving it up. A lost send delays every hold on the shard |
| In a pause | 503 | Acting in the next epoch. The pause's held reply would belong to a life that has ended |
| Receipts | They name the life | The timeline alone. The old agent's receipt would settle a reply that the new one is owed |

No rejected option was built.

## Traps

- **Nothing in a life may be dated before it.** A rollout that is cut in a roll and then rewound begins its life in the next epoch. An ack dated at the shard's open
  epoch would change the roll's digest, and so would a stamp from a worker that is behind. Both are raised to the life's first epoch.
- **A sandbox that keeps dying copies its calls each time.** A life that no checkpoint can hold drops its copies at once, and the others share the pool that restores use.
  Twenty rewinds of 50 calls, ten with a checkpoint between, leave under 200 stored calls where copies would make 1,070.
- **Everything that recomputes a digest must follow the lives:** the recount after lost bytes, and a shelved rollout's card. `tests/core/test_rewind.py` checks both in random stories.

## Requests that wait through it

A request with an old key or the cluster's token names no life. If it waited in a worker, its shard first heard of it in the new life, and [served it there](bugs/queued-request-outlives-a-rewind.md).

| Option | Verdict |
| --- | --- |
| The rewind raises the run's serial, and each request carries the serial that its worker had seen when it came | Chosen. A worker compares only its own clock's readings. One that is frozen, new or cut off has no proof, so no rewind must wait for it |
| The worker sends the request's age, and the leader compares that with the rewind's | It misses the time between the two, compares two clocks, and is lost in a takeover |
| Tell each worker which rollouts are rewound | A worker that starts later knows none, and an arrival that is on its way is past recall |
| Serve only a client that still answers probes | A proxy answers for a dead client, and so does a sandbox that is cut off later |

Only the first was built. It costs:

- A rewind makes one write to the control store, which rewinds that come together share, and tells every worker. A silent worker delays its answer by 0.6 s.
- A rewind, a restore and a resume answer 20 ms later, since the kernel dates a request only that finely.
- In a rewound rollout, a call without the new key costs one retry if it waited for its worker to start, however long ago the rewind was.

With three hosts and etcd on two cores, in one run each, a lone rewind's median went from 16 to 52 ms. 500 of them, sent singly by 100 threads, took 7.9 s and 45 writes, where they had taken 4.1 s.

## How many at once

Each copy of the shard copies and digests every kept call. That took 12 to 21 µs a call, so 2,000 rollouts of 30 calls cost each of three hosts at least 0.7 s.
An entry takes rollouts up to a number of calls, and other calls wait behind it. `python benchmarks/rewind.py` timed three sizes in turn on one cluster,
on a 32-core Xeon with a load average of about 55.

| Calls in an entry | The rewind, s | Another rollout's slowest call, ms |
| --- | --- | --- |
| 1,000 | 1.6, 1.8, 3.1 | 452, 293, 348 |
| 250 | 3.2, 2.6, 3.9 | 262, 140, 251 |
| 100 | 4.3, 4.3, 5.1 | 197, 179, 208 |

By the medians, entries of 100 shorten that one wait by less than half, and the rewind takes 2.4 times as long. So it is 1,000, as for listings.
Nothing was timed on an idle machine.

## In the protocol

A rewind is one entry in the rollout's shard. The entry ends the rollout's open calls and hold, and puts a copy of what the checkpoint holds
in its place, dated at one epoch. Earlier checkpoints hold the old life, so nothing in the new one is dated earlier. A leader that knows of a pause refuses a rewind, and
a prepare asks every leader, so none comes between a prepare's answer and its commit. If a worker or a leader dies midway, a repeat finishes the other rollouts.

## The new life, in detail

| What | Becomes of it |
| --- | --- |
| Its calls | They are [as after a restore](../docs/reference/api.md#after-a-restore): later ones are discarded, and held replies are owed |
| Open calls | 410 `life_ended`. A reply that is being sent settles first, and after 5 s the rewind gets 503 `sending` |
| Earlier keys, with `"refuse"` | 410 `agent_replaced`, throughout the life. The cluster's token is never refused |
| Earlier keys, with `"serve"` | They and `one_agent` work [as after a restore](../docs/trainer.md#agents-that-outlive-a-restore) |
| `ack`, `abandon`, `cancel` and `finish` | They take `life`, **which defaults to 1**. Any but the present one, which `GET /v1/rollouts/{id}/tree` gives, gets 410 `life_ended` |
| A list of its calls or samples that is under way | It may fail with 503 `life_ended`. Ask again |

- Earlier checkpoints never change. Later ones hold the new life, less its owed calls. A restore of either gives exactly that, from an archive too.
- Until the rollout's next call, its old snapshot serves for later checkpoints.
- The checkpoint that it went back to may be deleted after the rewind.
- In a pause, a rewind changes nothing and gets 503 `checkpoint_open`. So does one that names an open roll.
  If a pause begins while a rewind is unanswered, name its rollouts in `without`.
- In a roll, a cut stands. An uncut rollout stays uncut, and its hold lapses.

## Why none comes inside a pause

A [rewind](../docs/reference/rewind.md) does the same for one rollout, with one entry in its shard. A leader that knows of a pause refuses it, and
a prepare asks every leader, so none comes between a prepare's answer and its commit.
