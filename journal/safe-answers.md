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

Not tried: answer a doubtful try with a redirect to its own URL. A client that follows it is there, and an SDK spends no retry on that. It needs a way to know which clients follow redirects.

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
| With no `last_call`, an old agent earns the reward | Mask the new agent | That is every restored rollout that is cancelled, or whose agent keeps no ids |
| A clone shares a key, or an agent goes back by itself | Mask all but the branch of `last_call` | That masks tree searches, sub-agents and all before a compaction. A false word of the trainer's shows in no request |
| After a load, an old agent is past the checkpoint | Refuse other clusters' keys | Every memory image has such a key, and would stop at its first call. The old agent's links are `unresolved` and its replies are masked. A choice on `restore`, as `rewind` has, is untried |
