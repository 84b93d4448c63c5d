# Refusing an overload at the door

Three hosts with links of 12 Mbit/s stored 20 calls of 40 KB a second. Offered 75, they served 0.9, changed leaders 71 times in a minute, and refused the checkpoint.
Workers short of CPU gave each 503 after 20 s. And [a shard's jam](bugs/a-jam-admits-few-calls-for-over-30-s.md) outlasted its cause by 30 s.

**The figures are single runs on five cores of a virtual machine at a load of about 40,** often two at once. Each host had a network namespace, with a token bucket on its link. Calls came at a fixed rate, and were not retried.

## Causes

- A heartbeat was an append, and waited behind one of up to 2 MiB. That took seconds, so followers took over.
- A row with no answer in 2 s was sent again, through a third host. And each shard took 1 MiB uninvited, which on that link is 5 s.
- A worker's queue counted as standing only with 1,000 requests. One that serves 23 a second never has so many, since they give up after 20 s.
- Each worker judged a shard by its own few calls, after they had generated. Refusals took 12 s, and rows were thrown away after 22 s.

## What each step gained

On those links, at 75 calls a second. Each row adds to the one before.

| | Served/s | Changes of leader | Refused in: p50, max | Checkpoint | Afterwards |
| --- | --- | --- | --- | --- | --- |
| Before | 0.9 | 71 | | Refused | |
| Heartbeats apart. Appends, timeouts and unasked credit follow the link | 26.9 | 0 | 2.7, 14.4 s | 10.7 s | Calls still took 15 s |
| The leader admits calls | 25.1, 25.6 | 0 | 0.2, 2.3 s | 15 s | Normal within 5 s |
| Workers refuse for it | 26.0, 25.2, 24.5 | 0 | 0.0, and 1.4, 1.6, 0.9 s | 3.2 to 3.9 s | The same |

The last row's refusals leave out the first 15 s or so. In them one refusal took 2.6 s.

| Other shortage | Capacity | Offered | Served/s | Refused in, at most | Normal after |
| --- | --- | --- | --- | --- | --- |
| Workers that run for 6% of the time | About 66 | 210 | 60 to 67 | 1.7 s | About 5 s |
| Keepers likewise, with the leader refusing | About 145 | 400 | 67 | 15 s | Over 8 s |
| The same, with workers refusing for it | | 400 | 159 | 1.3 s | 3 s |
| 100 Mbit/s and rows of 2.5 MB, all on one connection | About 3.5 | 10 | 2.8, and a checkpoint in 44 s | 47 s | Over 10 s |
| The same, with those rows apart and longer timeouts | | 10 | 3.4, and one in 15 s | 0.1 s, but 28 s for four calls | 3 s |

## One rule

`core/backlog.py` serves a worker's queue and a shard's open calls. A burst and an overload begin alike, so the first 12 s of work are always admitted, and are served.
Everything after that is admitted or refused as it comes. So an overload of under about 20 s still leaves a queue that outlasts it by more than 5 s.

Only first tries count as growth. A fleet that starts slowly enough can be taken for an overload, but its first tries then slow down, which ends the refusals. `Retry-After` is the time that the queue needs, so two retries outlast that.

A row comes a whole generation after its call was admitted. So the leader limits the open calls to what it stores in a generation's time and one second more. Workers tell it that time, with the rows that had to wait.
This replaced the workers' quotas, a state of every call, and five timeouts.

That limit is a forecast. While a fleet with long generations starts, few rows come and only the quickest, so the pace and the generation's time are both far too low.
In the simulator, at 20 calls a second and generations of 2 to 78 s, a link that was narrow for 7 s had 351 of 800 calls refused, up to the last, by a shard that was idle again.
A shard now refuses nothing once its rows have not waited for 2 s, and forgets the overload after 12 s of that. Then 60 were refused, all within 5 s of the link's mending.
The price is that a true overload whose rows pause for 2 s admits every call until rows wait again.

## What failed

| Tried | Result |
| --- | --- |
| Heartbeats that stand in for appends for 5 s | A leader whose large packets were dropped kept its lead, and calls waited 6.7 s in the simulator. They now last 2 s, and four times what appends have lately taken |
| No unasked credit once a row takes 0.6 s | A prepare in a crowd took 2.2 to 3.6 s, against 1.6 to 1.8. The threshold is 1.2 s |
| A connection apart for every row over 32 KiB, once the shard is slow | 23.8 and 20.4 calls a second, and 25 and 27 replies failed, against 26.0 and none. We take it that a connection which starts on a full link starves |
| Linear and shorter retransmission timeouts | 25.3 against 25.6. Only 0.1% of segments were sent again |
| Fixed lulls of 2 and 3 s | At one row in 2 s, chance gaps kept ending the overload. They now grow as the pace falls |

In one run a worker whose link was full was [quarantined](quarantine.md) as slow, and its calls failed for 30 s more. A worker that most shards are refusing is now left alone.

## A fleet that is too large for its worker

Agents that wait for their answers never make a queue stand, so it stayed at 18 s of work. Retries went first, which pushed the requests that had been let in past 20 s. Those were refused, and came back as more retries.

Now retries wait in line once the oldest request is in danger. And a queue that is forecast to hold over 29.5 s of work is cut to 20 s, newest first, and kept there.

The scheduler ran alone for 150 s on a made-up clock, with calls of 10 ms. Where there are replies, they take half of that, about 3 s later. It served about 14,600 calls in every run.

| Agents | Refusals that took over 2 s: before | Cut from 18 s, by the median turn | From 20 s, by that or the backlog's pace if quicker | **From 29.5 s, likewise** |
| --- | --- | --- | --- | --- |
| 3,000 at once | 10,052 | 0 | 0 | 0 |
| The same, with replies | 10,489 | 921 | 1,271 | 1,224 |
| The same, starting over 10 s | 9,712 | 0 | 239 | 998 |
| 6,000 over 30 s, with replies | 9,257 | 0 | 173 | 388 |
| *All* refusals of 1,700, which fit | 0 | 368 | 0 | 0 |
| *All* refusals of 1,500 with replies | 0 | 215 | 0 | 0 |

The middle design lost on a real worker, which cut a burst to 8 s of work: the turns that also read the crowd seemed slow. Those no longer count. A needless refusal is worse than a late one.
No forecast can know what replies will cost before any has come.

## A ledger that is far behind

A crowd is admitted before any row shows the jam, so a shard that then slows down can hold minutes of work.

| Fault | Now | Why that figure |
| --- | --- | --- |
| A commit waited for as long as the line moved. Only the workers' timers ended it, so the trainer heard after 32 to 34 s, and was told to commit sooner | The coordinator gives up on the line after 27.5 s, and on any later step after 29.5, as `ledger_unavailable` | A client that reads slowly is given up after 27 s, and that commit must still succeed |
| A reply waited in line with no bound | It gets a 503 after 75 s | That wastes a generation. The simulator's bursts of 35 and 50 s of rows are still served whole |
| Every timeout said "no working leader" | That is said only if none is named. A leader that has stored a row in the last 5 s is called slow. Otherwise the message lists the causes | A worker cannot tell a silent leader from a lost one |

With the keepers running for 5 ms in every 150, alone or with the workers, both black-box probes passed in one run each: the checkpoint was refused in time, and all 780 clients got their replies.
The refusal must still be written, so a slow control store adds to those times.

## Still wrong

- A permission must be under 2 s old. If every round of a shard takes longer, as with rows of 2.5 MB on these links, a reply gets a 503 after 12 s. It is stored, so a retry replays it.
  Renewing a permission by a round of heartbeats, which do not wait behind rows, would end that.
- A mild overload takes long to hold 12 s of work, and its calls wait up to that long meanwhile.
- A new leader starts with no history, and admits one more backlog.
- A refusal still costs a worker [a twentieth of a large call](flow-control.md#the-floor) or more. `benchmarks/overload.py --retries 0`, at three times a whole core and 128 KB, kept 77% for each second of CPU, with 0.14 ms for a refusal and 1.45 for a call. **That misses 90%.**

## Wrong guesses

- That the links lost many packets. They were slow, and nearly all the harm was our own timeouts.
- That a refusal which writes no fact is cheap for a leader. Its two messages cost most of a call.

## The rules in full

**A lasting overload is refused at the door.** That is when new calls have come at twice a queue's pace for 5 s, or less fast for longer, and it holds 12 s of work.
What it holds is still served, and it is then kept to about a second. Other calls get a 503 at once, before they generate, until new calls have slowed down for 2 s.

- Once calls have waited 12 s, even a burst may not grow past 18 s of work.
- A shard refuses nothing once its replies have not waited for 2 s.
- A shard judges first calls apart, so a crowd of new rollouts does not shut out the running ones.
- `prepare` does not wait for the replies that are in line. `commit` does, and is refused within 30 s.
- A reply whose shard needs over 2 s for every round gets 503 `ledger_unavailable`. It is stored, and a retry replays it.
- A leader that has been running late is allowed 2 s of silence, so a failover takes that much longer.
