# Judging samples in the drill

## The problem

Release 0.2.0 passed every drill, and yet trained on replies that no agent saw. The drill's agents read nearly all that their kernels
took, came back from a restore with the same request, and got equal replies to equal requests. Its check of samples asked only that
the rows and the samples agree.

## The options

| Option | Outcome |
| --- | --- |
| Work out the expected samples with the system's own rule | Rejected. It shares the rule, and the drill cannot see when a request takes effect. |
| Demand only that every trained reply was read | Rejected. While a stopped agent's rollout is live, no cluster can know. A full-size run has about 300 such spans. |
| Judge by what was read, and bound the evidence from both sides | Chosen. |

The record now has every ack and ending, and the replies that each restored agent remembers. A reply may be left out only for a reason
that something sent could bear out, and must be left out if what was answered does. Beyond those rules, a rollout that has ended may
train on nothing unread.

The stub's varied replies open with the four words of their draw. A header or a log of draws would have served too, but only the text
passes through every dialect, replay and restore.

## What it catches

Against 0.2.0, with 200 rollouts and without the requests that it lacks:

| Fault | Violation | Count |
| --- | --- | --- |
| Stopped, frozen and rerunning agents | Seen: `unread reply trained on` | 73 spans, in 3 timelines and 3 checkpoints |
| A reply that is read and reset | Exact: `missing` | 1 |
| A first try that is served after its retry | Exact: `sent after it was called off`. Seen: `left out for no reason` | 13 and 19 |
| Parallel retries end one another | Continuous: `wrongly turned away` | 328, counting replaced tries that got a 410 |
| A vanished client | Refused: `unexpected outcome` | The second checkpoint |
| A rollout with no call is not listed | Continuous: `rollout not listed` | 3 |

With one fix undone at a time, in one run each:

| Undone | Scenario | Violations |
| --- | --- | --- |
| `left_behind` | `steady` | Seen: `unread reply trained on` 12, `trained on against the evidence` 3 |
| `unproven` | `steady` | Seen: `unread reply trained on` 46 |
| Retry counts rank equal calls | `overtaken` | Seen: `left out for no reason` 21 |
| A checkpoint ignores later evidence | `steady` | Seen: `wrong proof` 511, `trained on against the evidence` 41 |
| Unconfirmed calls | `steady` | Exact: `missing` 1. Continuous: `wrongly turned away` 22 |
| Equal counts leave each other alone | `steady` | Exact: `parallel samples mixed up` 5. Continuous: `displaced by no retry` 364 |
| A replaced try gets 503 | `steady` | Continuous: `wrongly turned away` 8 |
| A first try can be overtaken | `overtaken` | Exact: `sent after it was called off` 14 |
| Rollouts with no call are listed | `steady` | Continuous: `rollout not listed` 1 |
| `without` | `steady` | Continuous: `rollout wrongly listed` 15, `not cancelled` 8. Seen: `wrong ending` 12 |
| An ending names its timeline | `steady` | Continuous: `stale ending obeyed` 6. Seen: `wrong ending` 7 |
| Silence refuses nothing | `vanish-before` | Refused: `unexpected outcome`, at the first checkpoint |
| `on_doubt="keep"` | `kept-doubts` | Refused: `refused for a doubt` 3 |
| A quote or replay takes back `left_behind` | `steady` | **None** |

The three before the last passed at first, because their faults were too rare. So the drill now sends stale cancels after each restore,
has clients vanish just before a close, and freezes agents so that their retries do not settle the doubts. The last is still not
caught. A delivered child keeps its parent in anyway, so it probably needs a replay after a new call, which few agents make.

## Wrong guesses

- **That reading a reply and resetting would lose the acknowledgement.** None of the four that nothing quoted did. A worker ends a reply
  with small segments, so that the client's kernel acknowledges as soon as it is read. The resetting agent now only peeks at its
  reply, and 28 of 35 were cut off.
- **That a call's first receipt is the request that made it.** Behind a proxy that hides disconnects, it can be a replay after a restore.
  That gave 8 false violations in `haproxy-hiding`.

## The slow cancel

A reply after a cancel was excused for as long as the cancel took, up to 15 s. A cluster that ignored a cancel while it delayed the
answer would have passed. The cancel's own time is now excused only up to a second more than the worst delay of any reply around
it. Those just after a reopening count too.

## At full size

Two runs of `rollbook drill run full-size` passed, on 32 cores that other work kept at a load of 30 to 55. The second had 71,448
replies at 551 calls/s, about 2,250 held calls and 580 departures in each pause, and 23 unconfirmed calls. Its samples left out 673
unread replies.

A client that vanishes just before a send holds up the next `prepare` or `commit` for up to 3 s, which is how long a worker waits for
its acknowledgement. All four commits took 3.1 to 3.6 s, which fits that. The gate is open meanwhile.

Two calls of the second run got 503 `ledger_lost` in its first ten seconds, when replies were up to 5.7 s late, and succeeded on
their retry. No fault had been injected. An arrival is [not yet durable when it is answered](keeper-cost.md), so a change of leader
under that load could explain it. The hosts' logs were not kept, so that is a guess.
