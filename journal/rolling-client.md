# Rolling checkpoints in the client and the drill

The cluster only holds and releases. How long a rollout stands still is decided by the code that calls it, so that is in the client, once, and the commands and the drill use it.
Every figure here is from a shared 32-core machine whose load average was between 10 and 120, so the times are high and noisy.

## One request for each rollout

`each` now [shares requests](rolling-saves-at-size.md) in a way that avoids the waits below.

The API takes 1,000 rollouts in a request, and the obvious loop holds 64, snapshots them and releases them. With 2,000 idle rollouts on 3 hosts of 1 worker, 64 at once, and
log-normal snapshots of 0.3 s at the median (sigma 0.5), in three alternating runs:

| | The roll, in s | Mean time held, in ms | The trainer's CPU for a rollout, in ms |
| --- | --- | --- | --- |
| Batches of 64 | 32.1, 33.3, 33.2 | 1,004, 1,042, 1,035 | 0.34, 0.34, 0.31 |
| Each by itself | 13.7, 17.4, 19.4 | 414, 520, 586 | 3.8, 4.2, 4.2 |
| Batches, with snapshots that take no time | 1.4, 1.5, 3.0 | 39, 45, 87 | 0.12, 0.13, 0.13 |
| Each by itself, likewise | 6.6, 12.2, 8.9 | 131, 322, 213 | 2.9, 3.4, 3.1 |

The mean snapshot took 340 ms, which is the least that a rollout can be held. A batch waits for its slowest snapshot, and for its slowest hold: in a drill with silent clients one hold took 3.0 s, where the median took 9 ms.
So `each` makes a request for each rollout. Batches win only when snapshots are far quicker than a request, and `roll.hold` and `roll.release` still take them.

We had guessed that the requests would cost the trainer about 1 ms a rollout. They cost over 3, and 40,000 rollouts in three minutes leave 4.5. Each request made its own session and connection, as all of the client's do.
`each` now keeps its connections while it runs. At that pace of 222 rollouts a second, with snapshots of 2 s:

| | CPU for a rollout, in ms | Hold and release, p50 in ms | p99 |
| --- | --- | --- | --- |
| A connection for each request | 3.07, 3.57, 3.22 | 218, 271, 262 | 1,562, 580, 599 |
| Connections kept | 2.21, 1.99, 2.09 | 74, 83, 74 | 192, 316, 212 |

The load average was about 90 in those runs. One trainer process is therefore still near half a core at that size, and `join` lets each machine cut its own rollouts. Releases that fall in one turn of the event loop could share a request
at no cost to anyone. We did not build that, since at this pace a turn seldom has two.

## Snapshot ids are in the metadata

An id stored with each cut would have changed the facts, the summary and the archives. The metadata already has room for 40,000 ids and already reaches archives. A plain `snapshots` key could collide with the trainer's own,
and metadata need not be an object. So the client adds `rollbook.snapshots` at the commit and takes it out when reading, and a Python trainer gets back exactly what it gave. A reader over HTTP sees the key.

## What counts as a try

A snapshot that raises and a hold that lapses each use one of three tries. Otherwise a sandbox whose snapshots always take 40 s would keep the roll open until its limit. `sending` and `in_doubt` use none, since no snapshot was taken,
and are given up after 30 s instead. If every snapshot fails, the block still commits, with warnings, because only the trainer knows how many it can do without. The command has no such moment, and aborts.

## The drill's checks

A second set of checkers would have drifted from the first. Instead each rollout gets a pause of its own, made of its hold and its release, and the same checkers ask for it by rollout. Only silence in a hold, the time that a reply is held,
and the list of cuts needed new ones. The record cannot tell on which side of the opening a first request in flight fell, so for those rollouts alone the checkpoint's own answer is accepted, if it is whole either way.

In a timed run each machine of agents holds and releases its own. The trainer is busy following the run, and its lateness would have been counted as rollbook's.

One run of `rolling-faults` failed, and the checker was wrong. A host that came back after a restore gave three calls 503 `timeline_ended`, as it must before it knows the timeline, and the checker took any answer with that code for a 410.
It now allows that 503 only from a worker that has just been restarted in a later timeline.

| Run | Rolls committed | Lost by a rollout | Hold and release, p50 and p99 | Longest held reply | Promises |
| --- | --- | --- | --- | --- | --- |
| 400 rollouts, 15 s rolls, a restore, 1% of snapshots failing and 0.3% taking 40 s | 3 of 3 | 0.94 s, or 0.16% of ten minutes | 12 and 32 ms | 28.00 s | Held |
| 400 rollouts, 20 s rolls, a restore, every snapshot dropping its connections | 2 of 2 | 0.94 s | 25 and 114 ms | 0.10 s | Held |
| `rolling-faults`, twice | 4 of 5 each time. The lost trainer's is refused as `roll_limit` | | | 28.01 and 28.03 s | Held |

In the second, none of the 492 dropped calls was generated again. Before adoption, 212 of 213 were, in a run with shorter replies.

### Twenty rolls, and a run that failed

    rollbook drill scale today --hosts 3 --workers 2 --first-kb 1 --last-kb 6 --rolling 10 --checkpoints 20 --failing 0.001 --slow 0.001 --restores 0 --warm 20 --play 2

With 4,000 rollouts and `--no-follow`, before `each` kept its connections, all 20 rolls committed, with 90,428 cuts, 71 lapses and 18 rollouts in `without`. Five promises held, and the run **failed** the fifth: 26 replies were held for over 30 s, and one for 34.1 s.
The machine could not carry it. Ordinary calls took 7 s longer at p99, a worker was fenced for silence, and a hold and release took 2.4 s at the median. The check counts from when the hold was sent, and each of those 26 holds took at least 3.5 s to be answered,
25 of them over 20 s in one episode. Counted from the hold's answer, the longest was 28.8 s. The record cannot say when in between a hold took effect, so the check stays as it is.

With `--rollouts 1000`, which the machine could carry, all 20 committed and every promise held. There were 22,303 cuts, 14 lapses and 5 rollouts in `without`. The longest held reply waited 28.02 s, and a rollout lost 0.97 s.
A hold and release took 22 ms at the median and 422 ms at p99, where ordinary calls took 20 and 209 ms longer than the stub.

### One roll of three minutes

    rollbook drill scale today --hosts 3 --workers 2 --rollouts 2000 --first-kb 1 --last-kb 6 --rolling 180 --checkpoints 1 --restores 0 --warm 60 --play 45

Every promise held. A rollout lost 0.92 s, or 0.15% of ten minutes. The stub got 275 calls a second during the roll and 273 outside it, a difference within the noise. A hold and release took 13 ms at the median and 57 ms at p99,
where an ordinary call added 53 ms at p99. A third of the rollouts ended before their turn, and needed no snapshot.

### On separate machines

There is [one roll of three minutes on 16 hosts](earlier-figures.md#rolling-checkpoints), at both loads. A hold and release missed its target at each. It is two requests that each cross
two hosts and a sync, and its p99 was near an ordinary call's: 113 ms against about 100, and 980 ms against 2,242.
The floor of the pair is six round trips and two syncs, which is 24 ms and the syncs on that network (calculated). The median at 4,000 rollouts was 34 ms. We did not time the steps of the tail.

| Run | Result |
| --- | --- |
| Twenty rolls at 4,000 rollouts, on 5 hosts | All committed, and every promise held. A hold and release took 68 ms at p99, and the longest held reply waited 28.05 s. So the failure above did not come again with enough cores |
| 1,000 rollouts on 5 hosts, with two power cuts, one erased disk, a partition, a frozen host and a restore | 5 of 5 committed, and every promise held over 26,005 replies. Of 747 dropped calls, 105 were generated again |
| 4,000 rollouts on 16 hosts, with half of the snapshots dropping their connections | Of 2,513 dropped calls, 14 were generated again |

## Real agents

`examples/rolling_checkpoints.py --agents 200 --at-once 20 --latency 3` ran 400 tasks as processes with a shell tool, and dropped the connection at every other snapshot. The trainer was killed in its second roll. The first had cut 176 rollouts
and held 21 replies. It was restored once on the same cluster and once from its archive on a new one, and those runs took 10 and 9 more rolls. Both times each of the 400 tasks was learned from once, and every sample had exactly the
calls, tokens and mask that its agent's own files gave.

The first version dropped every connection, and so its checkpoints held no reply at all.

## What `each` does

| The snapshot | `each` |
| --- | --- |
| returns a string, bytes, a path, a UUID or an integer | commits that, as a string, as the rollout's entry in the checkpoint's `.snapshots` |
| raises, even `SystemExit` in a thread, or takes so long that its hold lapses | releases the rollout and tries again after half a second. After three tries the rollout goes in `without` |
| cannot begin, because the hold answers `sending` or `in_doubt` | asks again every half second. After 30 s the rollout goes in `without` |
| waits for a safe point | asks again until `wait_s`, 120 by default, even through doubts. Then the rollout goes in `without` |
| is of a rollout that has ended meanwhile | does not need it |

Holds and releases [share requests](rolling-saves-at-size.md#what-was-built), which go to all of the workers in turn.
If the roll is aborted or runs out of time, `each` waits for the snapshots that are running in threads, and raises `CheckpointRefused`.

A cancelled or interrupted `each`, as by a deadline, also waits for those threads, and takes up to 10 s more to end its holds. Every rollout is then cut with its id, or uncut. Call `each` again,
or add `roll.uncut()` to `roll.without`. A rollout whose release never had an answer goes in `without`, and the next `each` takes it out if it was cut after all.

## Why the trainer is saved between the opening and the first hold

**Save the trainer after the roll has opened, and before the first hold.** Save the weights, the cursor and `running` as they are at one moment.

- Saved before the opening, it would not know a rollout that started in between, which the checkpoint then lists.
- Saved after a cut, it may have trained on a rollout that ended after its cut. A restore brings that rollout back, and it would be trained on twice.

Training and starting rollouts can go on from that moment, and so can deleting, since the checkpoint keeps whatever is deleted after the opening. A group needs no common instant, because each member is in one of these states:
