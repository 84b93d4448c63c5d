# A congestion control for rows

## The problem

Starting 40,000 rollouts on 16 hosts drew 12,709 `ledger_busy` in three runs, with CPU to spare. One machine showed the same with slow syncs alone. There were four causes.

| Cause | Effect |
| --- | --- |
| A worker's credit was a share of a third of what the shard had stored in 0.6 s | Once a row took over 0.2 s, each round allowed less than the last |
| Beyond 32 workers the floor was one row, and small rows were never offered | Nothing could raise the credit again |
| A large row that was within the credit, but had no room left there, waited and was not offered | Some credit was worse than none |
| Appends were sized by their whole time, the follower's sync included | A round of over 0.3 s shrank them toward 64 KB |

## The choice

One rule, in `protocol/congestion.py`, as in FAST TCP. A row that left with `n` bytes under way and took `t` shows that `n * target / t` would have taken `target` at most. The window moves toward that, up only while rows wait.
Each worker runs it for its small and its large rows, and the leader for the rows that it calls in. The leader's shares are gone, and all that it tells a worker is the target.

The target is 0.2 s and four rounds, and at least 0.6 s. A round is the second quickest copy's sync, and a heartbeat's round trip. Heartbeats have a connection of their own, so no queue of rows is in either. It counts for 0.4 s at most.

| Not chosen. None but the first was built | Why |
| --- | --- |
| A higher floor | It cured four senders, but 512 could then flood a narrow link with 256 MB |
| The least recent time of a row as the round, as Vegas has it | Under a standing queue that creeps up to the target. Draining now and then to measure it, as BBR does, needs hundreds of senders to agree on when |
| A longer fixed target | Every overload would then keep a checkpoint's questions waiting that long |
| Windows at the workers alone | 512 of them cannot each send less than a row |
| Grants for every row | A second round trip, and a message, for each call |

Small rows may take 1.25 times the target and a worker's own large ones 0.75 times. Whoever bears the longest queue gets the room, so running rollouts go before a crowd of first calls with no rule for that.

A window lasts through a pause, and halves in a minute. After a silence it is set aside until one row has tried the way, and cut to what that row shows if it was slower than before.

## What it gained

`python -m tests.sim.congested` gives a simulated shard whose leader reads 100 rows a second a crowd of 12 s. Cells have the share of that rate which it keeps up, before and after, for rows of 20 KB and then 100 KB. They are from one seed.
With 512 senders of small rows, the rows come in clumps, and the figure says only that the leader was kept busy.

| Each sync | 4 senders | 64 | 512 |
| --- | --- | --- | --- |
| 1 ms | 99 to 100, 100 to 100 | 93 to 98, 104 to 100 | Over 100 in all |
| 110 ms | **18 to 100, 25 to 100** | 81 to 97, 106 to 100 | Over 100 in both, 84 to 100 |
| 300 ms | **Calls failed to 101, 21 to 100** | **57 to 105, 24 to 100** | 122 to 110, 15 to 100 |

`benchmarks/strains.py slow-rounds` has real processes on five cores of a busy machine: 36 workers, 400 calls a second, and syncs of 0.11 s. Old and new ran in turn, and each run is shown. The last old run shared its cores with another benchmark for a while. The old code had shares by what each worker sends, and kept its credit through a pause.

| | Before | After |
| --- | --- | --- |
| Calls a second | 296, 304, 288 | 384, 394, 394 |
| p99, s | 3.471, 4.396, 3.121 | 0.596, 0.451, 0.496 |
| The next stall, s | 9.57, 9.45, 16.32 | 1.50, 1.75, 1.96 |
| p99 after it, s | 10.680, 10.379, and 567 `ledger_busy` | 0.294, 0.522, 0.555 |

Both tables were measured with the first target, described below. With the present one, the five cells that a test checks are over 90%, and one real run gave 393 calls a second, a p99 of 0.56 s, a stall of 1.79 s and then 0.54 s.

Each part alone: without the rounds in the target, or with appends sized by their whole time, four senders of large rows stay under 90% at 300 ms. Without the memory, a worker's 40 queued calls took 0.97 s after a pause, against 0.62.

## Wrong guesses

- That a window in bytes could be rounded down to rows. With 64 senders and rounds of 0.3 s, each learnt of 1.2 rows, sent one, and so never learnt of more. The shard stored 64% of what it could, and 95% once small rows were rounded up.
- That the target could be 0.6 s and three rounds. A narrow link slows heartbeats too, so the queue there grew, and a refusal that was behind it took 2.1 s where 2 are allowed.
- That the leader's window needed no other change. A late copy of an offer got a grant whose row had already come, which shut a small window for 4 s. The old window had hidden that by its size. The leader now remembers the grants that were used.
- That a queue had calmed down once it served as many calls as came. A leader that is short of CPU drains a long one in large batches, so for two seconds it outran a flood of three times its usual pace. It then admitted 12 s of work again.
  In one simulated seed of four, it swung so every 13 s, with waits of up to 18 s. New calls are now compared with its usual pace too, and the waits stay at 3 to 4 s.

## Not done

An append waits for the answer to the one before. So where a follower's link or CPU is the limit and rounds are slow too, it idles for a part of each round.

## Strays

In one run of `benchmarks/strains.py strays`, 66 workers on five cores of a busy machine stopped answering. The simulator has the same traffic for one shard, with no limit on CPU:
200 calls a second, syncs of 30 ms, and one call in five sent to any of 66 workers. The p99 was 0.26 s before the calls scattered and 0.23 s after, so the windows do not cause it.
On twelve cores of a quiet machine, six real runs all served 405 calls a second once scattered, with a p99 of 0.10 to 0.15 s and stalls of 0.5 to 0.7 s. The collapse was that machine's overload.
