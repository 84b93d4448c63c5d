# Batches, and what else a reopening was waiting for

**Decision:** a worker's commands of one kind for one shard, made in one turn of its loop, share a message and a log entry. Three smaller wastes in a reopening went with it.
**None of it shortened the stall by more than the noise between runs.** The batches save a tenth of the keepers' CPU at saturation.

## The problem

On 4 separate machines with 10,000 rollouts, which is a host's share of 40,000, a checkpoint with a 20 s hold stalled for 1.65 s. `benchmarks/steps.py` gave 0.59 s to the prepare and 1.03 s to the commit.
Every held reply had asked for its permission within 0.12 s of the commit's start, but the last answer came at 0.57 s. Each keeper was deciding and logging 1,250 permissions one by one, and folding 2,500 more.
So we guessed that the keepers were the limit.

## The design

| Choice | Why |
| --- | --- |
| The first command of a turn goes at once, and the rest at its end | A quiet worker makes no batch, and no command waits for a timer |
| One kind of command in a batch | An arrival needs two memories, a row two disks, and an outcome may wait. A mixed batch would wait for the strictest, as soon as the most urgent |
| A batch is one more command of the shard's rules | It needs no I/O of its own. The leader fetches every shelved rollout first, so no decision is half made |
| Several rows in one entry, each with its offset | Otherwise each row would need a frame, and a batch several entries |
| A command that is asked again goes alone | One unreadable rollout must not fail its neighbours for ever |

The simulator's turns take no time, so 600 seeds made only 166 batches. A quarter of its seeds now stretch a turn to 30 ms.

## Each change by itself

| Change | Method | Result |
| --- | --- | --- |
| Batches (`f398ab8`), at saturation | `benchmarks/cost.py --callers 256` on an idle VM, four times each, in turn. The machine's speed drifted by a quarter, so this is the keepers' CPU over the workers' | 128 KB: 0.37, 0.35, 0.35 and 0.36 became 0.32, 0.33, 0.31 and 0.32. 4 KB: 0.47, 0.48, 0.48 and 0.47 became 0.43, 0.42, 0.45 and 0.44. In all, a call took 2.39 to 2.54 ms before and 2.39 to 3.06 after |
| Batches, in a checkpoint | 4 machines, 8,000 rollouts, two keepers a host. The median of three checkpoints, in two pairs of runs | 1,202 and 1,081 ms without, and 1,313 and 1,047 with. **No gain** |
| Asking a late worker again through its keeper (`696f9e0`) | The steps of three commits that took over the 0.5 s for which a report waits | The second question had gone straight to the worker, and its TLS handshake took up to 380 ms. Not timed by itself |
| Keeping a queued call's connection to the model (`73cadac`) | py-spy on two workers, for 2 s around three reopenings | Connecting was 5% of their samples, since all 300 were made again every 2.5 s. Not timed by itself |
| Looking at a crowd's sockets less often (`50d3296`) | The simulator, with about 260 held replies and 20 ms of latency, three seeds | 10.7, 12.2 and 12.0 looks for a reply became 4.3, 5.7 and 4.0. The commit took 349, 456 and 483 ms, and then 375, 454 and 431 |

With all four and [three keepers a host](several-keepers.md), two runs at 10,000 rollouts stalled for 1.36 and 2.21 s at the median. One with the keepers alone stalled for 2.90 s, and three with neither for 1.65, 1.71 and 2.06 s.
The hosts were 82 to 94% busy, and the stall followed that figure more than it followed the code.

## Wrong guesses

- **The keepers were not the limit.** With two of them on a host, the median permission took about 150 ms with batches or without. A reopening hands each host's stub about 1,100 requests, which is 7 s of CPU on a machine of 8 cores.
  Every process then waits for a core, and every round waits for the slowest machine.
- **We blamed Linux's sharing between sessions.** Three of a stub's four processes each had a session, and so as much weight as a whole node. Rollbook's processes had waited 10 s for a core where those had waited 4.
  Turning `sched_autogroup_enabled` off made the second pair above about 15% quicker than the first. That is one comparison, and the later runs all have it off.

## The floor

**At 4,000 rollouts** a checkpoint is 21 round trips in a row and five syncs. With the last machines' round trip of 4 ms that is about 90 ms, and a worker's 33 held and 30 queued calls add about 25 (calculated). It took 456.
The prepare was 140 ms and the commit 300. In four commits with the steps timed, on a busier hour, the median permission came after 57 to 68 ms and the last after 230 to 350 ms. The last acknowledgement followed within 50 ms,
the seal took 47 to 244 ms and its record about 17. So over half of a commit is the wait for the slowest of 32 shards, on machines that lose up to a quarter of their time to their neighbours. The release `0f3e9b8` has the same shape, and
its commits were about 30 ms quicker in both pairs of runs. We did not find why.

**At 40,000** a worker has 320 held and 280 queued calls, which take it 0.15 s of a quiet core and about twice that on those machines. With the rounds, the floor is about 0.4 s. It took 4.0 s, a third of it in the prepare.
The busiest host was 95% busy before the checkpoint began, so each round cost 0.3 s or more there. That is a floor of those machines with a stub on each, and we have not shown that it is one of the design.

**A call at saturation** takes 2.2 to 2.3 ms at 128 KB. Eight times Agent Lightning's rate needs about 1.4, and its bytes need about 0.4. By py-spy and perf at `e49a543`, in ms:

| Stage | | Of which bytes |
| --- | --- | --- |
| Reading the engine's answer: cutting out its ids, and checking 300 logprobs | 0.29 | Half |
| Packing the row: BLAKE3 of the ids, and zstd | 0.29 | Two thirds |
| Requests to the shard, and the attempt | 0.22 | None |
| Reading the request | 0.19 | A third |
| The event loop, with its reads | 0.17 | Half |
| The engine's client | 0.16 | Half |
| The HTTP server | 0.14 | Little |
| The client's socket | 0.08 | None |
| The rest of a worker | 0.16 | |
| Three keepers | 0.63 | A tenth |

The last column is our estimate. A call is 1,550 function calls in a worker and 600 in the keepers. The interpreter has half of the time, and no function of ours has 2% of it. So the miss is not a floor: it is the length of the path.

**The published ratio of 6.4 was an hour in which the peer ran slowly.** In turn with `0f3e9b8` on an idle VM, that release gave 5.0, 4.6 and 4.8, and `13a646c` gave 4.4, 5.3 and 5.0. At 4 KB they gave 2.2, 1.7 and 1.8, against 1.8, 1.8 and 1.8.
What the scanner, the plain server and the batches gained has nearly all gone into what came with them: the kernel's lease, dating each request, engine health and the evidence for samples.

## Not built

| Idea | Why not |
| --- | --- |
| Skipping the roll call before a pause | It would take a tenth off the figure, but the gate is open meanwhile, so no client would gain. A dead worker would then cost them a pause |
| A cheaper level of zstd | Level -1 in one block saves 30 µs of a call, and stores 19% more |
