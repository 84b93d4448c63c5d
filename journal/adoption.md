# Adopting an abandoned call's generation

## The problem

Some sandbox platforms drop every connection when they take a snapshot. The call was then abandoned and its generation cancelled, and
the retry drew a new reply. A long reply is the likeliest to meet a checkpoint, so this selects for short ones.

## Where the tokens wait

| Option | Against it (argued) |
| --- | --- |
| Revive the old call for the retry | An abandoned call could then be in a checkpoint, or be a parent. |
| Store the orphan's row in the ledger, and let the retry wait at the shard | Each row is replicated twice, and an abandoned call would need a claim to record with. The shard would have to know when a generation has failed. |
| Leave it in its worker. The shard names it to one request, whose worker fetches the row | It dies with that worker, even if it had finished. |

We chose the last. The shard decides who may adopt, in the same log as the trainer's `abandon` and the retry, so their order decides. The
worker that has the generation keeps the clock, and gives it to one call only. A row is a difference from its parent's, so it is small,
and equal requests with one parent need only another id in it.

A retry that is itself dropped leaves its wait as an orphan, so a chain needs no rule of its own. It does depend on each worker in it.

An orphan keeps its request's room in the worker, which bounds their memory with no new limit. Giving every generation a task of its own
would have made the hand-over simpler, at a cost to every call. Instead the call's task goes on generating, and a second one settles the call.

## Which calls

A frozen sandbox sends nothing, so a worker often learns of the drop only after the reopening, from a reset or from the retry itself. A call
that was open in a pause therefore qualifies for 10 s after it. In a roll only the shard knows who is held, so the worker keeps the generation
until the shard has answered the call's outcome, and then asks once a second whether the hold is still on.

## The SDKs' two retries

Each dropped connection costs an SDK one retry, and nothing that a server sends gives one back. A redirect leaves a connection open,
and a 503 with a long `Retry-After` costs the same retry. So an unmodified SDK gets through two snapshots in one call, and raises at
the third. No tokens are lost even then, if something asks again. Two other things did use up retries, and no longer do.

- **A stream's headers.** No SDK retries after those, and a keep-alive event sent them after 30 s. The Python SDKs state their read
  timeout, so theirs now wait until 15 s before it. So do Node's where they state it, within the 300 s of `fetch`.
  An interim 102 response would keep both waiting, but we did not trust proxies with it, and did not try it.
- **Our own HTTP client** gave up 30 s after a request's first failure, so at its second snapshot. A try that lasted longer than that now starts it afresh.

## Measured

`python -m tests.cluster.measure_adoption`: 80 agents on OpenAI's SDK with its default retries, 3 hosts of 2 workers, 70 s, and a snapshot
of every agent each 5 s. Lengths are log-normal with a median of 0.5 s, up to 15 s. "Before" is commit `0f3e9b8`. The machine was busy, and
a run had from 4,000 to 6,100 replies. The runs before and after did not alternate.

| | Runs | Engine time wasted | Mean reply length | Replies over 5 s, drawn and delivered | Calls out of SDK retries |
| --- | --- | --- | --- | --- | --- |
| Before | 3 | 20.6 to 21.0% | -23.9 to -24.6% | 219, 19 | 1 |
| After | 3 | 0.00% | 0.00% | 163, 163 | 5 |
| Before, dropped as the sandbox resumes | 1 | 21.2% | -25.0% | 58, 2 | 0 |
| After, the same | 1 | 0.00% | 0.00% | 57, 57 | 1 |
| After, rolling | 1 | 0.00% | 0.00% | 77, 77 | 0 |
| After, a median of 2.5 s | 1 | 0.00% | 0.00% | 338, 338 | 59 of 1,385 |

More calls run out of retries than before, because replies that span three checkpoints now exist. The agents asked again and got them.

Our first run with late drops lost 0.66% of the time and 0.99% of the length. Its sandboxes went on talking while frozen, so calls that
began after the reopening were dropped too. With that corrected, none was generated again.

## What the simulator found

| Seed's fault | Cause | Now |
| --- | --- | --- |
| Tokens were adopted after `abandon` | The call had permission to send, so the word passed it by. Then its client left with nothing sent | The word marks such a call |
| Tokens were adopted with no checkpoint | A `prepare` that is refused before any gate closes also starts an epoch, which we took for a reopening | Only the end of a pause or a roll counts |
| A retry generated afresh | It came just after a failed snapshot's release, and the roll keeps no trace of a hold that lapsed | A lapse marks the open calls |

A cluster test then showed that any retry within 10 s of a pause was offered its earlier try's generation, even one that began after
that pause. A call that arrives in a pause is now marked, since its epoch does not tell it from a later one.

## The rules in full

When a call with nothing sent is abandoned in a pause or a hold, because its client left, went
silent or retried, its generation goes on. A worker may learn only later that the connection has gone. So the same holds for a call that was open in a pause and is
abandoned within 10 s of the reopening, and for one that was open in a hold and is abandoned later in that roll.

At any time, the generations also go on when a retry with no key replaces one or more of several tries that may be its own. They wait 10 s for their clients' retries.

- It waits at the gate like any call, and then counts as having reached the model, however long the generation still takes.
- A generation goes to one request only. If that request's connection is dropped in a later checkpoint, the next one adopts from it.

## What a dropped connection costs a client

Some sandbox platforms drop every connection when they take a snapshot. The call is then abandoned, but its generation goes on, and a prompt
retry [adopts it](../docs/reference/api.md#adoption). After a lost host or a restore, a generation keeps only its [saved tokens](../docs/reference/saved-tokens.md).

Each dropped connection uses one of the client's retries, and the official SDKs have two. If one reply can take longer than two intervals
between checkpoints, raise `max_retries`, or give a Python SDK [rollbook's HTTP client](../docs/failover.md#the-http-client-for-python), which asks again by itself.
A loop around the SDK does as well, if it asks within 10 s of the reopening. A stream needs such a loop once it has had
[its headers](../docs/agents.md#replies-and-streams), because no SDK retries after those.
