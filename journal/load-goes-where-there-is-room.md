# Load goes where there is room

## The problem

Rollouts and leads were shared out by count, and background work ran as fast as it could.

| Strain | What happened |
| --- | --- |
| One host of six fell to a third of its speed | Its agents' URLs name it, so it jammed until it was quarantined: a p99 of 10 s and about 250 503s |
| A rack was lost | Its leads went to whoever noticed first, often the slowest host. No lead moved while a shard had two copies. The p99 was 6 to 12 s |
| One of 16 separate hosts fell to 0.28 of its speed | Its keeper was busy, so it did not count as starved. It kept its leads for two minutes, and each round of a checkpoint waited 0.2 to 0.8 s for them |
| A first save | It took hosts from 70% to over 90% busy, and the p99 from 0.3 to 3.6 s |

## The choice

Three rules, each decided by the process that feels the load. None adds to the control store's records.

**A worker that is behind sheds rollouts** (`workers/shedding.py`). This rule [ran away](#on-sixteen-machines-shedding-ran-away), and was [replaced](shedding.md). Every 0.2 s it judges how long its requests have waited to start, and how long its queues are. Above 50 ms it asks eight workers of other hosts how long theirs wait.
While it is four times as late as the middle one, the share of rollouts that it keeps falls by 30 to 50% a step. Otherwise that grows by 5% a second. The other rollouts get the redirect that a quarantined worker gives, to one of the prompter workers, or `Rollbook-Behind`.
For the first 12 s of redirects it is not quarantined, which would cut its open calls. The end of a quarantine is now the same rule, started at 5%.

**A loaded keeper hands over leads** (`keepers/levelling.py`). Its load is the share of the time for which its loop runs, waits for a core, or is found blocked by a timer.
If that is over 80% and its timers have been 10 ms late for 3 s, it asks each voter what its load would be with the shard. It invites one that would have 15 points less and is four times as prompt.
The taker counts each accepted lead at once, so several givers cannot swamp it, and neither moves that lead again for 30 s.

**Background work has one budget in each process** (`protocol/budget.py`). Saves, compaction and new copies book their bytes, and the time for a byte grows with the lateness of the process's timers: nothing at 3 ms, and 4 MiB a second from 30 ms.
A save books at its worker and at the shard's leader, and a new copy at both ends. What only keeps up with the log is free, so no job is outrun. A shard that lacks a copy books an eighth. With no calls, nothing is booked. Nor was it in a pause, [at first](bugs/background-work-ignores-the-calls-of-a-pause.md).

| Not chosen. None was built | Why |
| --- | --- |
| Each keeper's load in the control store, and a planner | A write a second from each of 192 keepers, and no decision while the store is away |
| Moving a shard's home | The rule that evens out homes by count would move it back, and uneven homes turn off `base_url`'s routing for the whole cluster |
| Choosing the least loaded voter at a failover | If that one cannot stand, the outage grows. A hand-over a second later costs less |
| A budget by CPU use | A keeper that is 15% busy on a host that is 95% busy looks idle. Its timers do not |
| Making a save's reads wait at the leader | 64 workers' reads would queue there for longer than a request may take |

## What it gained

`benchmarks/strains.py` has six hosts under CPU quotas, and agents that act as a stock SDK. A wait is one leg of a call, in seconds.

**With CPU to spare on the other hosts, the targets were met. With hosts about 80% busy beforehand, they are missed, and a rack's loss is no better than before.**

These are single runs at `--scale 0.75`, on four cores of a busy machine. Hosts were 55 to 75% busy before the slow host, and 45% before the rack's loss.

| Strain | p99 | 503s |
| --- | --- | --- |
| A host falls to a third of its speed, the first 25 s and later | 0.46 and 0.13 | None |
| The minute after a rack's loss, with a first save: other racks' agents, and all | 0.60 and 1.22 | None |
| That rack's return | 0.28 | None |

These are three runs each, in turn, on a quiet machine, with 300 calls a second. Hosts were 70 to 90% busy before the slow host, and 50 to 70% before the rack's loss, after which the two slower ones were full.
The new code has 24 shards here, and the old 12. The last of the wrong guesses below was mended after these runs.

| p99, and 503s | Before | After |
| --- | --- | --- |
| Half of the hosts at half speed: steady | 0.14, 0.12, 0.35 | 0.21, 0.28, 0.13 |
| The same, during a first save | 4.2, 0.69, 5.8 | **0.44, 0.36, 0.22** |
| 503s in those runs | 275, 273, 286 | **None** |
| The save's time, s | 12, 10, 20 | 15, 16, 10 |
| A slow host: the first 25 s | 14.8, 10.4, 11.9 | 5.9, 6.1, 1.8 |
| Later | 0.30, 0.39, 0.38 | 0.85, 2.3, 0.21 |
| 503s in those runs | 327, 333, 349 | 49, 197, none |
| Other racks' agents, in the minute after a rack's loss | 2.8, 0.67, 1.8 | 5.9, 1.6, 1.1 |

## Each rule alone

In the simulator, where only a keeper's CPU is limited:

| | Without | With |
| --- | --- | --- |
| Hand-overs: p99 with two copies, one on a keeper four times as slow, in s | 0.30 to 0.65 | 0.09 to 0.14, by the first rule below. A test holds the present one under 0.25 |
| The budget: steps of 1 MiB that three workers' saves take in 3 s from a late leader with calls | 78 | 12, against 495 with no calls |
| The budget: a copy's move to a late host, with the floor at 20 KB/s, in s | 3 | 18 |

Shedding was not run without the other two.

## Wrong guesses

The first version did well with hosts half busy: a p99 of 0.13 s and no 503 with a slow host. On hosts that were 75 to 90% busy it was no better than before, and worse after a rack's loss. These are three runs each, in turn:

| p99 | Before | The first version |
| --- | --- | --- |
| The first 25 s of a slow host | 1.7, 9.8, 13.5 | 13.5, 11.2, 7.0 |
| Other racks' agents, in the minute after a rack's loss | 2.8, 0.7, 1.8 | 5.2, 1.0, 3.3 |

- **That a worker has room or has none.** It shed above a fixed 40 ms, to workers below that. On busy hosts all shed a little to each other, which cost uploads, and a really slow one then found no taker. It now compares itself with the others.
- **That requests' waits show a slow worker.** Replies go first, so one at a third of its speed started no request at all, measured no wait, and shed nothing for 10 s. It now looks at its queues too, and is down to 5% in 1.5 s.
- **That load alone says where a lead should be.** The bar was 60%. At 100,000 rollouts on 32 separate hosts every keeper was 60 to 70% loaded, and leads moved 65 to 97 times a minute. Each move stops a shard for a moment and takes it from its rollouts' home. So calls must really be waiting.
- **That no lead should move while a copy is filled.** In a cold start of 100,000, which drew 20,810 `ledger_busy`, leaders with half their time stolen could not feed their third copies and dropped them. The learner then kept them leading.
  Stolen time did not count as load either, and an invited follower was too far behind to stand. That these caused the refusals is an inference from the logs.
- **That a new copy can yield like a save.** In that run one took 105 s for 1.4 GB. A rack was lost meanwhile, and its shard stalled for 50 s.
- **That a worker which sheds can report twice the others' wait.** With two of four shedding, each doubled the other's figure, until every worker passed for a taker. After a rack's loss, a quarter to a half of all calls were redirected.
  It now offers no room, and takes its load back five times as fast while its takers are the later ones. In one run at the same load on a busy machine, 6% were redirected, and the p99 was 0.76 s. Its next stall was 4.4 s against a calm 0.34, of which 2 s were the wait for evidence about a call that the lost rack had left in doubt.

## What stands in the way

- A redirected request is uploaded twice, so shedding adds work just when there is no room for it.
- A call's reply must leave on the connection that it came on. So the generations that are open when a host slows down still wait for it, for 3 to 30 s here.
- A lost rack's agents all come back at once. In these runs that is over 2 s of the whole cluster's work, and retries go first, so it sets the minute's p99.
- Agents behind a balancer or a name, and those that follow no redirect, are not moved.

## The thresholds

`base_url` gives fewer rollouts to a worker that is busier than most, by the percentage in its `/readyz`'s `Rollbook-Busy`.
Among 32 workers or more, the first gets a quarter of its share, since it coordinates the checkpoints.

A keeper that runs late for 3 s hands a lead each second to a much prompter copy, for at least `quarantine_s`. A `starved` one hands over all whose other copies are prompt, for four times that. Saves, compaction and new copies yield to calls.

A reply that a quarantined worker passes on is `delivered` only once the agent's kernel has it, within 1 s.

## On sixteen machines, shedding ran away

The drill at 40,000 ran on `71272905`, on VMs that each lost 12 to 35% of their time to neighbours. [It failed](where-the-time-goes.md#the-drill-after-the-changes). Every host redirected, the least robbed too.
In a sample of the agents, the share of requests that were away from their rollout's first worker was 14% in the second half minute, and 44 to 47% by the end. Each is uploaded twice, and then uses another host's shard.

Every VM is late now and then. A share falls within a second but grows by 5% a second, and not at all in a pause or just after one, which was three quarters of its timed part. We take that to be the cause.
The rig's agents follow no redirect, so none of its runs could show it. It was turned off, until [a rule that cannot run away](shedding.md) took its place.
