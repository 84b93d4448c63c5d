# Safe answers to runs that look the same

**Decision:** where two runs send the ledger the same, give an answer that is right in both, unless it takes a reply that a plain client read from a checkpoint, breaks its first link after a restore, or masks ordinary agents' main lines.

## The problem

Such pairs had been listed as assumptions. But an unresolved link, an unconfirmed call, a masked reply or a refusal is often right in both runs. So each was tried again.
These now have such an answer: [a redone turn](bugs/verified-to-an-equal-call.md), [a cut history](bugs/a-cut-history-is-verified-to-another-call.md), [a second sample](bugs/a-second-sample-discards-the-first.md),
[an owed reply](bugs/an-old-agents-quote-takes-an-owed-reply.md), [`unproven=train`](bugs/unproven-replies-of-an-old-agent.md) and [parallel samples](bugs/parallel-samples-share-a-reply.md).

The ten sessions of four real agents in `tests/clients/test_agents.py` pass before and after. They assert the exact replies that are trained on, and the places where samples split, so neither changed.

## Equal requests with no key

This is the traffic of `tests/core/measure_repeats.py`, with 16,000 samples in a cell and a fault in 1% of tries. A cell has rows that nobody saw / shared replies / clients with no reply.

| Rule for a retry | One | 8 at once | 64 at once | 8 in a row | Read, but unconfirmed |
| --- | --- | --- | --- | --- | --- |
| As it was | 0 / 0 / 0 | 9 / 32 / 0 | 20 / 58 / 2 | 0 / 38 / 0 | 0 |
| End every open try, even if one was abandoned | 0 / 0 / 0 | 9 / 33 / 0 | 18 / 55 / 6 | 0 / 38 / 0 | 0 |
| End none of several, and name them unconfirmed | 0 / 0 / 0 | 16 / 1 / 0 | 10 / 0 / 0 | 0 / 38 / 0 | 522 at 8, and 4,005 at 64 |
| Never replay a delivered reply | 19 / 0 / 0 | 21 / 0 / 0 | 23 / 0 / 2 | 28 / 0 / 0 | 0 |
| Not if there is any other equal call | 0 / 0 / 0 | 21 / 0 / 0 | 23 / 0 / 2 | 25 / 6 / 0 | 0 |
| **Not if one was open beside it** | 0 / 0 / 0 | 21 / 0 / 0 | 23 / 0 / 2 | 0 / 37 / 0 | 0 |

The third row would spare other clients their retries and their streams. But it takes up to a quarter of the replies that were read out of a checkpoint's rows, until each is quoted or acked.
For one client, a reply that it gave up and a reply that another read are the same bytes, so one of the two counts must be above 0 unless the read reply is taken back too.

### A redirect in place of the 503

A client that follows a 307 to its own URL is still there, and spends no retry. [A prototype](patches/redirect-doubtful-tries.patch) has the ledger's half: the new request names the try that it resumes. The traffic is the same, and every client follows.

| Rule | 8 at once | 64 at once | 8 in a row | Requests a sample, at 64 |
| --- | --- | --- | --- | --- |
| 503 | 21 / 0 / 0 | 23 / 0 / 2 | 0 / 37 / 0 | 1.21 |
| Redirect those tries | 35 / 0 / 0 | 41 / 0 / 0 | 0 / 38 / 0 | 1.23 |
| And watch for a late try, if the one that a retry took comes back | 21 / 0 / 0 | 24 / 0 / 0 | 0 / 38 / 0 | 1.23 |
| And redirect every try that a retry may be of, or that may be late | 22 / 0 / 0 | 20 / 0 / 0 | 0 / 38 / 0 | 1.35 |

- **It ends no wrong answer.** Rows that nobody saw and shared replies stay as they were.
- **The last rule breaks checkpoints.** A paused sandbox follows nothing. With eight equal replies held, one dropped connection and its retry took all seven others out of the checkpoint. Today it holds them.
- **A stream that has begun** has had its status, so it cannot be redirected. Ending it kills another client's agent in one run, and sparing it makes a row of a given-up try in the other.
- **A try with no count** comes from a client such as httpx or urllib, which takes a 307 for a final error.
- **It does spare other clients' retries:** 2 clients of 16,000 had no reply, and now none. That part is not built. It would change a documented status, only for SDKs that connect directly, and the workers, the simulator and both checkers would have to know two tries with one count.

## What stays an assumption

| Case | The safe answer | Why not |
| --- | --- | --- |
| A kernel acknowledges a reply that its agent never reads | Name every reply unconfirmed until it is proven | A stock SDK that read it sends nothing until its tool has run. So each checkpoint would lack every such agent's last reply, and all held ones |
| A given-up try with no key and no count comes late | The same, for equal requests | A plain client's second sample is that very request |
| A late retry comes just as a sample that was turned away is due back | Turn it away too | The sample then has no retry left, for as long as its prompt is asked |
| A reply is sent before a pause and at its end, and no socket shows which arrived | Name it unconfirmed | It is a row in both runs, and only its `kind` may be wrong. Unconfirmed, it would not be replayed to the agent that lacks it |
| `"latest"` is a given-up request that came after an unrelated call | Refuse whenever the reply before the last is unproven | Every agent whose last turn follows a sub-agent, a title or a simulated user would lose that turn. In 400 seeds, refusals went from 14 to 17, against the next row |
| The same | Refuse only if the last request shows no reply | Built, and undone. A tester's agent waited for a title and then asked for its one answer. That was masked, which stopped its job. Another's 50 sliding-window agents, of 800, were refused too |
| An agent starts afresh after a restore, and its earlier reply was acked | Mask an ack from before the restore, unless the new agent shows some reply of its snapshot | Built. It masked true acks in 53 tests, among them 14 of the property that every reply with a proof is trained on. An agent that compacts or makes each step a fresh prompt shows none |
| With no `last_call`, an old agent earns the reward | Mask the new agent | That is every restored rollout that is cancelled, or whose agent keeps no ids. An ending can now [name the key](bugs/an-ending-cannot-say-whose-reward-it-has.md) |
| A clone shares a key, or an agent goes back by itself | Mask all but the branch of `last_call` | That masks tree searches, sub-agents and all before a compaction. A false word of the trainer's shows in no request |
| After a load, an old agent is past the checkpoint | Refuse other clusters' keys | Every memory image has such a key, and would stop at its first call. A choice on `restore` could not be the default for that reason, and a new key already has that effect |
| The same | Refuse only a history that goes on from the checkpoint with a reply that no call gave | The archive was written before that reply, so to this cluster it is any text. A restored harness that writes a turn itself, or has it from another model, sends the same bytes and would die. Served, the old agent's link is `unresolved`, its rows are calls that it did get, and they are masked |
| An agent outlives two restores, and quotes a twin of the checkpoint's last call | `ambiguous` | The checkpoint's memory image has the same key and the same history, so its first request is those very bytes. It must be `verified`, and the other must not. Whichever comes first can be either |
| An old agent with a shared key quotes a held reply, and the restored one asks for it again | Replay it | One agent that quotes it and draws a second sample sends the same, and would get one reply twice. A refusal ends the agent in both runs. With a new reply, each row was read by somebody |
| An old agent with a shared key quotes its twin of a redone turn that was lost | Leave that unconfirmed | [Built, and undone](bugs/a-quoted-redone-turn-is-no-row.md). It took replies that memory images had read |
