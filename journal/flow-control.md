# One scheduler, and a window for each shard

**The quota and the rule for a standing queue have since been [replaced](admission.md), and so has [the window's rule](congestion.md).**

The [first work on overload](overload.md) added a mechanism for each symptom. Three faults were left. At a reopening, new requests starved the
calls that had queued in the pause. An overload was refused only after 12 or 20 s, so it outlasted its cause. And a worker's share of a shard was
fixed, however few workers used that shard.

**The figures are from a 32-core virtual machine that others kept at a load of 17 to 70,** with Python 3.11, or from the simulator where they say so.

## The queue goes first

`workers/scheduler.py` (`a629659`) parses nothing until a reopening's queue has started and its held replies are written. That lasts 1 s at most, and
lapses while no held reply has left for 50 ms, so that one silent client does not stop a worker.

Old and new ran at the same moment, three times, as `benchmarks/steps.py run DIR today --hosts 3 --workers 1 --rollouts 2000 --restores 0 --hold 8
--play 5 --checkpoints 3 --warm 10 --processes 3`. All six runs passed the drill's checks.

| ms | Before | After |
| --- | --- | --- |
| Stall, median of three | 1,272, 2,006, 2,316 | 891, 1,880, 1,620 |
| Stall, worst | 2,152, 2,763, 3,267 | 1,617, 2,006, 2,332 |
| Worst stall with the stub's backlog | 2,558, 4,298, 3,579 | 2,190, 3,680, 3,614 |
| The last queued call leaves, from the commit's start | 850, 913, 1,237 | 456, 636, 725 |
| The commit | 459, 433, 450 | 394, 520, 875 |
| Calls sent just after the reopening: added p99 | 660, 664, 974 | 899, 1,266, 1,547 |
| The same, at most | 839, 822, 1,403 | 960, 1,393, 2,319 |

So the worst stall fell by over a quarter, and the wait moved to the new calls. The stall is now little more than the prepare and the commit.

**Nothing more was moved into the hold.** A reopening with 300 held and 300 queued calls took 122 to 156 ms of a worker's CPU. By a profile, which
overstates Python beside system calls, about a fifth is requests to shards, a fifth is starting the engines' requests and an eighth is writing replies.
The writes cannot come earlier. Nor can a permission, since a held reply would then be in doubt if its worker died in the pause. Batches for each shard
could save only part of the first fifth, at most about 25 ms, which these runs could not resolve. They were not built.

## A standing queue and a burst

A burst must get no 503, and may take longer to drain than anyone should wait in an overload. So the length of a wait cannot tell them apart.
Growth can: an agent sends nothing more until it is answered, so a burst stops growing once every agent is in it. A queue stands when it has grown in
each of five seconds, and holds 12 s of work and 1,000 requests. New calls are then refused on their head, and those that have waited long are still served.

`benchmarks/overload.py` gives one worker requests of 128 KB, with two retries for each 503. Goodput is for a second of the worker's CPU, beside the same
figure from 128 callers. Every run that ended found each reply in the ledger, and no eviction.

| Code | Overload | Goodput | Refused in, at most | Back to normal |
| --- | --- | --- | --- | --- |
| Before | 20 s* | 65%, ran out of sockets, 47% | 20.1 s, 20.3 s | 21 s, 36 s |
| After, beside those, standing at 8 s of work | 20 s* | 76%, 62%, 64% | 1.6 s | 2.5 s, 13.6 s, 3.4 s |
| After (`a9b5c4c`) | 60 s* | 83% | 1.6 s | 2.0 s |
| The same with a pause of 8 s | 50 s* | 81% | 1.6 s | 2.5 s |
| The same with no retries | 60 s* | 96% | 1.6 s | 0.1 s |
| The same beside a drill and the next row | 60 s | 47% | 1.6 s | 9.2 s |
| The same with no retries | 60 s | 61% | 1.7 s | 1.4 s |
| After (`1484a2d`) | 60 s | 65% | 1.6 s | 4.6 s |

\* These took 2.5 times what the 128 callers got, which was only 1.7 to 2.4 times what a whole core serves. The others took 2.5 times the latter.

A call is normal if its first try is served in 0.5 s, so one slow call sets the last column. Bursts of up to 10 s of work got no 503 in any run.

**The aim of keeping 90% was missed.** In the last run there were 8.4 refusals for each reply, at 0.08 ms each beside 1.27 ms for a call, and that is the whole loss.
For 90% a refusal would have to cost about 0.02 ms, which we estimate is what the kernel takes to receive 128 KB. Leaving requests unread costs less, but
then they are not refused promptly.

| Where a call is refused | CPU for a refusal | Goodput |
| --- | --- | --- |
| After aiohttp has read its body (`17d5b4f`) | Not measured | 13%, and refusals took up to 23 s |
| In its handler, before its body is read | About 0.18 ms | 54% |
| **On its head, with no task** (`a60258c`) | 0.11 ms | 67% |

These are single runs, and only the first used aiohttp for model calls.

## The window

`workers/flow_control.py` (`8483e7b`) has one window for each shard. A leader lends a third of what it stored in the last 0.6 s to the workers that send it rows,
as credit on its answers. A row beyond the credit is still called in, since with many workers one row is more than a share.

A call takes a ticket before it generates. We first meant it to reserve its row's bytes. But a generation may take minutes and a row takes milliseconds, so
a window of bytes that suits a keeper would idle the engines. Tickets therefore count calls, and are unlimited until rows wait 2 s.

| In the simulator, one seed | Before | After |
| --- | --- | --- |
| 400 first calls to one shard, from 2 of 60 workers | 7.5 s | 1.35 s |
| 55 calls a second for 60 s, to a shard that stores about 15: refused in, p50 | 12.3 s | 1.9 s |
| Those that are served: p50, with generations of 0.2 and 6 s | 13.4, 14.5 s | 3.0, 3.6 s |
| Replies a second | 15.6, 15.6 | 15.3, 15.2 |
| Generations thrown away | 0, 3 | 0, 4 |

A quota outlasts its jam by 10 s, and at first it opened only by a tenth of the calls that still waited. With no ticket coming back, as in a pause, a window alone then
refused 4 of 100 calls and 22 of 300 that came just after a stall of 2.2 s, though the shard was idle. The steps now fall no lower than half of the first, and it refuses none.

The window was not timed on real processes. A jam's first refusals still take 12 s, since one worker sees too few of a shard's calls to judge their growth.

## One window, wide enough

The leader kept two accounts, one of credit that it lent and one of rows that it called in. `keepers/flow_control.py` now grants both from one window.

That window also limited a crowd of first calls. A window can pass only its own size in each round trip, and between busy hosts a grant takes several late turns of several loops to become a stored row.
In the simulator, one shard got 1,250 rows of 260 KB from 63 workers in 6.4 s, which is 51 MB/s and its part of the tenfold load. Figures are a call's p99 in seconds, from one seed, and each row adds to the one before.

| | Round trips of 60 ms, keepers of 260 MB/s | 40 ms, 260 MB/s | 20 ms, 78 MB/s |
| --- | --- | --- | --- |
| Two accounts, of up to 4 MiB each | 8.5 | 4.6 | 3.9 |
| One window of up to 4 MiB | 11.2 | 6.8 | 4.5 |
| Up to 16 MiB | 6.7 | 3.2 | 2.9 |
| Appends grow from 2 to 8 MiB while a follower takes them within a heartbeat | 1.7 | 0.96 | 1.0 |
| A worker offers four rows at once, and not one | **0.91** | **0.63** | **0.60** |
| The last two with a window of 4 MiB | 10.8 | 5.7 | 4.2 |

The window is still no more than what the shard stored in 0.6 s, so a slow shard gets no more than before. With 180 workers and keepers that store 50 rows a second, small commands waited under 3 s in all of 12 seeds, where [one of 12 had failed](overload.md#a-smaller-floor-for-the-dock).

## A cheaper refusal

After a refusal, the worker reads only the first 8,000 bytes of the next requests. If it refuses one, it has the kernel discard the rest, and sends bytes that were spelled once in that second.
`journal/experiments/refusals.py` ran old and new in turn, at a load of 60 to 80.

| CPU for a refusal of 128 KB, µs | | | |
| --- | --- | --- | --- |
| Before | 95 | 107 | 115 |
| After | 57 | 47 | 56 |
| A bare loop that parses nothing, beside each | 23, 26 | 25, 22 | 22, 23 |

We first peeked at the head before the event loop's read. That saves a system call, but we dropped it, since answering may close the connection, and the loop then goes on to read it.

A standing queue also overshot. It counted only the requests that had been read, and one long turn of the loop can admit thousands on their heads. In a run at a load of 60, calls were then served after 16 s, and whole spans of 5 s admitted none.

With both changes, `benchmarks/overload.py` ran for 60 s at a load of 50 to 100, the last two rounds side by side with the old code. The worker did not get a whole core, so the overload was 2.5 times what it had just served.
Goodput is for a second of its CPU. The new code refused within 1.7 s in each, with no eviction. One earlier pair is left out, in which the old code ran out of sockets and the new, without the count above, kept 55%.

| Overload, in whole cores | Goodput: before, after | CPU for a refusal, ms | Back to normal, s |
| --- | --- | --- | --- |
| 1.8 | Not run, 82% | Not run, 0.08 | Not run, 1.9 |
| 1.7 | 68%, 85% | 0.14, 0.08 | 3.5, 2.7 |
| 2.3 | 53%, 70% | 0.13, 0.09 | 5.8, 4.1 |

**The aim of keeping 90% is still missed.** In the first run, a burst of 6 s of work got no 503.

## The floor

**Goodput.** At 2.5 times capacity with two retries, keeping 90% means 5.6 refusals for each unit of capacity. They must fit in the other 10%, so each may cost 1.8% of a call. At that load a call took 2.3 ms. So the bare loop's 23 µs is 1.0%, which would keep 94%,
and our 53 µs is 2.3%, which would keep 87% (calculated). Of the 30 µs between them, we estimate that half is parsing the head and checking its key, and the rest is the event loop's callbacks.
In the whole runs a refusal took 80 to 90 µs, or 5% of a call. That figure is by subtraction, so it includes colder caches and whatever the overload adds to the calls that are served, which we did not separate. Over HTTPS the body must be decrypted too. A cheaper call makes the share worse.

**A shard's jam.** The window cannot pass more than the keepers store. In a standing jam in the simulator, a shard that was never idle stored about 12 rows a second, and it stored 11.4 once the quota had settled. The crowd of 1,250 above is served within 0.9 s at p99 where its round trips alone take 0.3 s.

**A reopening.** A worker with 300 held and 300 queued calls needs 122 to 156 ms of CPU, of which the replies' writes and the engines' requests, about a third, cannot be done earlier. Their bytes, 75 MB, take 60 ms at 10 Gbit/s. The stalls of 0.9 to 2.3 s above
are of 667 rollouts for each worker on a machine that was short of cores, and we did not divide them further.

## What stays

A worker now has one budget of bytes (`server/http/intake.py`), one scheduler, and one window for each shard. A rollout whose requests are costly to parse rests in the scheduler, and then rejoins its queue, which it used to pass.
A window shuts while 16 of its calls wait for a dead shard. Charging those to the budget instead would let one dead shard take the room of all the others. `workers/slack.py` spaces a busy worker's rounds, and refuses nothing.
Without it a call took 5.7 ms of CPU, the same as with it. But the machine was too busy for those runs to saturate a worker, which is where it [once cut the keepers' CPU](keeper-cost.md), so it stays.

## Wrong guesses

- That a quota falls too far in a long jam, because for 10 s almost none of the calls that came were served. The shard was busy throughout, with the calls from before. A floor by Little's law, and shrinking faster once calls are refused,
  served 100 to 131 of the last 450 calls in 12 seeds, against 105 to 146 without. It is in the history, as "Try a floor for a quota by Little's law".
- That refusing after the body was read would do. Retries tripled the requests, and the worker did little but read them.
- That a leader could lend all of its room. A prepare waits for the rows under way, and took over the 3 s that its test allows.
- That a queue from which nothing is served stands. The replies to a crowd come together and go first, and a drill with 3,600 rollouts on three workers
  got 354 wrong 503s. Replies now count as progress, and a short queue never stands. Two runs on four and six cores, a setting that had shown the fault, then had none.

## The three mechanisms under load

Three mechanisms keep replication cheap under load:

- **Group commit.** Calls share a sync. Outside a pause, a worker that is over 70% busy, or whose event loop runs late, lets the shard leave up to 50 ms
  between syncs, because it would not read a quicker answer anyway. While a worker with many calls waits for a core over 0.6 times as long as it runs, its commands
  and their rounds go on a 25 ms beat that all hosts share. That saves CPU and adds about 40 ms to a call. It is off during a checkpoint, and for 10 s after one or a restore.
- **Batched commands.** A worker gathers its commands until its event loop's turn ends, and sends a shard its arrivals
  as one message, and its rows and outcomes as another. Each becomes one log entry. So a quiet worker adds no wait, while a reopening costs a shard a few entries for each
  worker, not one for each call. Rows over 32 KiB, and commands that are being retried, go alone (`protocol/workers/batching.py`).
- **Flow control.** A crowd of large rows would fill the network that replication needs, so rows wait in their workers for credit. The leader's
  window is about what it stored in the last 0.6 s, between 128 KiB and 16 MiB. Each answer gives the worker a share of it, and a row that exceeds the share
  asks for room of its own. The leader keeps that line short by refusing arrivals (`core/backlog.py`), and its workers then refuse most of those for it.
  Heartbeats and bulky rows have connections of their own, so on a narrow link nothing small waits behind a row.
