# Thirty seconds in all, and overloads that end

This follows [bounding what a worker asks of a shard](bounded-load.md), which left three things open. Figures from real processes are single runs of one worker, on a busy machine.

## One deadline for a whole call

The way to the model and a finished reply each had 29.5 s, so one request could wait twice. Now a call has 29.5 s in all, and only its time at the model is left out.
A reply that runs out of time is kept for the retry. An earlier entry [rejected this](bugs/replies-wait-in-turn-for-a-stalled-shard.md), since it failed calls that had been generated. Such a failure now costs no generation.

**A call that one pause queued, and that the next holds,** cannot have everything. Two pauses of 28 s are allowed, the checkpoint is owed its reply, and 30 s is promised.

| Option | What it gives up |
| --- | --- |
| A 503 at 30 s | The row of a held call whose client stayed, which is the first promise. The agent gains nothing, since its retry waits for the same reopening. And a stream that has had a keep-alive fails for good |
| End the pause at that moment | Checkpoints. A pause of 27 s would be refused whenever one of thousands of calls had waited 3 s |
| Let the retry take the reply's place in the checkpoint | That no row was admitted after the close |
| **A held reply is not charged for waits before the model** | The sum, for that call alone. Each of its two waits is still under 30 s |

A reply whose own wait began before the pause, and reaches 29.5 s in it, still gets its 503. Otherwise one unbroken wait could last for 50 s.

**It costs** a retry where there was none. After a pause of 28 s, a reply has 1.5 s to be stored and sent.

## Replies that a starved worker cannot read in time

A worker that falls to 5% of a core owes a reply for each call that was generating. With 3,000 agents that is about 50 s of work. It refused each at 22 s, was too slow at that, and was killed.
We had taken 3% for the edge. It is the size of the crowd that decides.

| Tried, with 3,000 agents and generations of 8 s | Result |
| --- | --- |
| Before | Killed, with 712 broken connections. 1,701 replies were refused, and generated again |
| A timer for each reply, which is then read for its retry | Killed, with 1,935. The 503s fell due together, and their retries went ahead of the waiting replies, as if they had a try to call off |
| **Forecast the queue, and give up the newest, 24 in a turn.** Each stays unread until its retry asks | Not killed. 2,179 of 2,255 were adopted, and the rest had not asked when the run ended. No call waited over 22 s |

With 1,200 agents at 3% it was not killed either, and all 691 were adopted. At 5% it served 28 a second, where about 38 can be sustained, as scaled from a run at 20%.
With 3,000, which is also nine times that load, it served 20. A profile of that run is flat, with refusals and their bookkeeping at about two fifths.

**It costs** some needless 503s, since the forecast is made while the crowd is still arriving. With 1,200 agents at 5%, two runs gave up 16 and 415 replies that the old rule would have read in time.

## A fleet that is too large

After eight times the agents, calls stayed slow for 17 s. All of that is the worker's own queue. Agents that wait for their answers never outrun it, so it never counted as a lasting overload, and stood at 18 s of work.
No order of service helps, since the work has to be done or refused.

So the worker remembers which rollouts it has turned back. While those and the queue together are over 18 s of work, the queue is kept to 3 s for first tries, 5 s for second ones and 7 s for later ones.
Counting refusals would not do: once the queue is short, a fleet that fits again would go on being refused.

These are from `tests/front/fleet.py`, where agents obey `Retry-After`. A stock SDK gives up on a call that needs a third retry.

| The fleet's work | Slow after its end, before and now | Calls that need a third retry, before | With one room of 6 s for all retries | With the rooms above | And 18 s for a client that has been outside for 24 s, in a fleet of under 36 s |
| --- | --- | --- | --- | --- | --- |
| 26 s | 20 s, 3 s | 0.6% | 7.0% | 3.5% | 0.3% |
| 34 s | 19 s, 2 s | 3.2% | 6.9% | 7.8% | 0.4% |
| 100 s | 18 s, 6 s | 6.2% | 6.6% | 13.8% | 27% |

The last column was chosen. Its runs also charge for refusals. In a fleet of over 36 s stock SDKs give up sooner than they did, but few got through an episode before.
With 45 s in place of 36, third tries filled the queue of a real worker, and its calls were slow for 13 s.

A wrong guess was that `Backlog`'s pace would do. It counts requests or replies, whichever are more, so when they come in clumps it is up to twice the true one. That is also why its queue ran into the limit of 20 s.

## Clients that retry at once

Our own clients try again within a second, whatever `Retry-After` says, since another worker may have room. So do the drill's agents. Refusals are not scheduled, so they took all of a starved worker's time.

| 1,200 such agents, at a worker with 5% of a core, which can serve about 42 calls a second | Calls a second, once refusals had begun |
| --- | --- |
| Before | 1 to 7 |
| A retry that comes early is refused after 8 s, by a handler that sleeps | 10 to 19 |
| **The same, by a timer on its connection** | 20 to 30 |

The delay is in the worker, so that it covers every client. It is under 10 s, so that the overload still ends with its cause. A first refusal is always prompt, and a client can move to another worker at once.

**A burst of 20 to 30 s of work** was refused only at 20 s. The forecast hoped for the pace to pick up, and its median missed replies that come in clumps. Once a request has waited 8 s it now goes by the mean.
In the same model refusals then came after 8 to 18 s, and there were up to a third more of them.

## Left open

- A fleet of 10 to 18 s of work is never refused, and its queue takes that long to drain. Refusing it would spend retries that it does not need, and [did harm at 100,000 rollouts](overload.md#a-wave-is-no-overload).
- 8,000 agents that retry at once, at a worker that can serve 150 calls a second, left it almost none. That is forty times its load, and more connections than it keeps. We did not repeat that run with the timer.
- At 4% of a core, in slices of 6 ms, a worker that owed a minute's replies served 5 to 17 a second. That is under half of what it could.
- A source that sends whatever the answers first fills the queue with up to 15 s of work, which is served though that source may stop at once.
- A client that moves between workers counts as turned back at each, so a fleet of 10 to 18 s may go on being refused once it has been. We did not measure that.
- An agent that was told to come back in 18 s does so, though the overload may have ended. With 9 s, two retries would outlast only half as large a fleet.
- The time that a model server takes to be reached, once a call has passed the gate, counts toward its wait for the model but not toward the sum.
