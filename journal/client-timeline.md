# Which timeline a client speaks for

## The problem

A restore brings rollouts back under their old ids. A `finish` that had waited in a frozen worker then ended the restored rollout, with the
reward of a trajectory that the restore had discarded. The server's part is to take `timeline` on every request about a rollout. That helps
only if the client sends the right one without being asked.

## Options

None of these was timed. They were judged by whom they stop.

| The client sends | A delayed request | A trainer that wakes after a restore | A harness that is meant to outlive a restore |
| --- | --- | --- | --- |
| the present timeline, looked up for each request | stopped | **not stopped** | works |
| for each rollout, the timeline in which it first dealt with it | stopped | **starts and ends rollouts of the new run** | works for new rollouts only |
| the timeline of its first use, until its program names a later one | stopped | stopped | works if it names the new timeline, else needs one call |

The last two columns are the same program as far as its requests show. All that tells them apart is whether it has heard of the restore. So the third
option takes any sign of that: its own `restore`, `enter_timeline`, or a later timeline given to `base_url` or to a request. A program that gave the
new timeline to `base_url` or `follow`, as the guide showed, needs no change. One that never mentions it does, which is an upgrade step.

## The first use

My first design learnt the timeline at the client's first request. That misses the commonest harness: one process for a rollout, which calls `base_url`,
runs the agent, and makes its first request at the end. After a restore its agent gets 410, it calls `cancel`, learns the *new* timeline, and cancels the
restored rollout. So the timeline has to be known when the URL or the key is given out.

| Way | Why not |
| --- | --- |
| Note the time, and later ask how old the timeline is | It compares two hosts' clocks, and an error fails a healthy client that starts just after a restore |
| Ask from a background thread | Harnesses fork right after `base_url`, while that thread would be holding locks |
| Ask in the constructor | A client is often made long before its work begins, and before the restore that begins it |

`base_url` and `key` now make one blocking request in a client's life, if nothing else has told it the timeline. They give up after 3 s, since both worked
with no cluster before. A client whose cluster was down just then notes the time, asks again later, and is told how old the timeline is. That compares the clocks of two of the cluster's
hosts, but only in this rare case.

`/v1/status` was the obvious source, but it asks every keeper and worker, and may lag while the control store is away. `GET /v1/timeline` has one
shard confirm the worker's timeline, or the control store if that shard is slow, since an operator's requests must work while it is down.

`follow` does not add the client's timeline to a cursor. Naming a later timeline is how a caller says that this cursor is the one saved with the checkpoint.
Adding it by default would let a cursor from after the checkpoint skip endings in silence. With no cursor it did add it at first, which broke a program
that restores by other means and then follows from the start. So it read the present timeline for a while, but that [let an old trainer in](bugs/follow-lets-an-old-trainer-in.md). It names the client's again.

Every request that changes anything names the client's timeline, and `View.update` checks it in the compare-and-set. A `restore` sends it with a `request_id`, and
not as `from_timeline`: an old trainer that restored the same checkpoint as its successor would be taken for a repeat, and be let into the new timeline.

## Agents that keep their URL

A memory image with `/t/1/` in its URL gets 410 in timeline 2, just as the agent that it was copied from does. Without `/t/`, an old agent that has had no reply
since the checkpoint sends the same bytes as its copy, so no rule at the server can stop one and serve the other. `base_url` therefore still names no timeline by default,
and the guide cancels the rollout of any sandbox that it cannot confirm is gone, and starts the task under a new id. That costs one rollout's progress for each such sandbox.

## Which refusals spend a request's id

A `restore`, a `resume` or a `load` that is refused has spent its `request_id`. So has a `commit` that is refused as `uncut`, or while its checkpoint is still `preparing`.
A `load` that succeeds spends its id in the same way, so that no copy brings the checkpoint back once it is deleted.
Any refusal of a `commit` with no `epoch` spends its id for later attempts of that name too. A copy that arrives later gets 409 `request_spent` where it would have acted. The last 64 refusals of each kind are remembered.

Every request about a rollout takes `timeline`, even one that only reads.
Send it, or a `finish` that is repeated after a restore will end the restored rollout. A request without it gets
a 503 if it reached the host before its worker heard of the latest restore, and so does an agent's call without `/t/`.

## A first use that gets no answer

A client's first `base_url` or `key` may ask the cluster for the timeline, and blocks for that one request even in
`AsyncRollbook`. If no worker answers within 3 s it returns all the same, and asks again at a later use. The answer then says whether a restore has come since,
so the client is still in the timeline of its first URL or key.

Requests that only read checkpoints, and `calls()` and `all_samples()` of the whole run, name no timeline. `follow` keeps to its cursor's unless you name another,
and with no cursor it reads the client's.

## The client's rules in detail

A client needs no closing. It can be pickled, shared between threads and used after a fork. It moves to the next worker by itself if one fails, and a stopped host costs about 2.5 s.
Its retries [do not act twice](../docs/reference/api.md#repeating-a-control-request). Of each kind of request, at most 64 are under way on one event loop, and the rest wait.

`base_url` prefers a healthy worker on [the host that leads the rollout's shard](../docs/reference/api.md#choosing-a-worker). It may block for one request, as the first `key` may, even in `AsyncRollbook`, and for up to 3 s at a silent host.

A client works in one timeline, and names it in every request that changes anything or is about a rollout. Once a restore has ended it, those raise `TimelineEnded`, so an old trainer [can do no harm](../docs/trainer.md#trainers-that-outlive-a-restore).

| The client | Its timeline |
| --- | --- |
| is first used | becomes the run's present one. Reading checkpoints, or the whole run's calls or samples, does not count |
| restores | becomes the new one |
| is told `enter_timeline(timeline)` | becomes that one. Drop all work from the old one first |
| is given a later `timeline=`, or a cursor from a later timeline | becomes that one |
| is pickled or forked | goes with the copy, which then moves by itself |

A thread or task that may outlive its own client's restore should note the timeline when it starts, and pass that as `timeline=`.

## Requiring the timeline after a restore

Over plain HTTP, an old trainer's `finish` that names no timeline has the same bytes as the new trainer's. So the cluster can only refuse both, or serve both.

I tried refusing both: a 400 for any change to a rollout that names no timeline, once there has been a restore. It is two lines in `Request.named_timeline`. It stopped 6 of 16
programs that models had written from the manual to test other things, each at an ordinary request after its own restore, and failed 6 of the 34 tests in `test_restore.py`.
Such a trainer would work until its first restore, and then fail on the day that it is needed. So it was taken out again.

So the ledger asks for the timeline only where it has a doubt of its own.

| A request with no timeline | What the ledger knows | Answer |
| --- | --- | --- |
| Names a discarded call | It is the old trainer's | 404, as before |
| Names a call of this timeline | Its reward is for a history that the run has | Served |
| Finishes a rollout whose last calls the restore discarded, with no request since | Only the old agent can have come to an end. A new trainer sends this only for an agent that failed before its first call | 409, until it names the timeline |
| Finishes one that has called since | Nothing. It is every restored rollout's ordinary end | Served |
| Cancels or abandons | Nothing. The guide has the new trainer cancel each rollout whose old sandbox may live | Served |

The last two rows cannot be closed. Take a run in which the new trainer sends such a request, and let the old trainer send it at that moment instead. Every server has had the same bytes, with the same token.
A connection's age or address is no proof: a new trainer's pool may predate its restore, and an old one may connect afresh from the same machine.

The same holds for a refused `commit` with no `request_id`. The manual's flow is to commit, hear of uncut rollouts, cut them, and send the same bytes again. A late copy of the first is those bytes at that moment.
