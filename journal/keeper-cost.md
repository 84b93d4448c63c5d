# What the keepers spend on a call

The target is 1.6 ms of CPU a call for the whole system, which leaves the three keepers about 0.5 ms. They took 2.5 ms.
**They now take 0.85 ms at saturation, so the target is missed.**

**Every figure is from a 32-core virtual machine that others kept at a load of 25 to 90,** where the same code's CPU time
varies by up to 1.8 times. Only rows in one group ran at the same moment. Syncs and context switches vary less. All are
single runs of about 5 s.

`benchmarks/keepers.py` sends workers' commands at a fixed rate, with rows of 9 KB. CPU, syncs and switches are for each
call, over all three keepers. *Wait* is the median of a call's arrival plus its row, which is what the ledger adds to latency.

## Where the time went

Not in the rules. Warm, a `match` over the facts takes 0.3 µs. In a profile at saturation the kernel had 38%, and each
sync came with 13 futex calls and 13 context switches, because the disk's thread and the loop pass the interpreter's lock
back and forth. So the cost follows the number of *rounds* (an `Append`, and perhaps two syncs) and of wake-ups.

| Step | `benchmarks/cost.py`, 128 KB: keepers, workers | Syncs a call |
| --- | --- | --- |
| Every command synced on three copies | 2.5 ms | |
| `0afa4b2`: arrivals in memory, outcomes on the next sync, a lazy third copy | 1.55, 2.26 ms | 1.0 |
| `50ee66b`: slack, no task for a call's commands, `O_DSYNC` in place of a second system call | 1.03, 2.08 ms | |
| `1ae62d3`: heartbeats leave together, candidates sleep until a leader could be late | 1.05, 2.08 ms | 0.5 |
| `995ae46`: gaps tuned | 0.85, 1.75 ms | |

Those ran at different times, and these steps hardly touch the workers, so read them against the workers'
figure. At one moment and 1,000 calls/s, the code before `50ee66b` took 2.01 ms, 1.52 syncs and 25 switches, and `1ae62d3`
with the widest gap took 0.84 ms, 0.31 syncs and 5 switches. Three idle keepers went from 738 switches and 88 ms a second to 479 and 63 ms.

What is left is flat. Of the kernel's 32%, synced writes are 11 and futexes 8. Of the interpreter's time, the followers'
folds are 18%, the leader's decisions 15%, socket writes 11%, the scrubber 2%. Garbage collection is under 1%. Halving it
again would take native code for the fold and the disk's thread.

## Who may wait for a shared round

| Option | Result |
| --- | --- |
| Fixed gaps: 2 ms between arrivals, 5 ms between syncs | At 500 calls/s, 2.54 ms and a wait of 7.4 ms |
| No gaps | 2.61 ms, 6.5 ms |
| 2 ms between syncs only. **Chosen** as the least | 2.55 ms, 6.5 ms |
| Wider when the keeper is busy | Not built. A keeper has about 320 calls/s both at saturation and in the tenfold run, which must add under 10 ms |
| Wider when the *worker* is late. **Chosen** | Its loop ran 15 ms late with 64 callers, 2 ms with 16, and under 1 ms when idle |

A late worker would leave a quick answer unread anyway. It allows gaps of six times its lag, up to 50 ms, and none in a pause.
The price is latency on a worker that is already saturated: at the widest gap the wait is 60 ms. At light load nothing is
shared. At 100 calls/s a call takes 4 syncs and 3.4 to 5 ms of CPU, idling included, and waits 3.9 to 5.7 ms.

## An fsynced arrival, or one in two memories

| | Calls/s | CPU | Syncs | Switches | Wait |
| --- | --- | --- | --- | --- | --- |
| Before `0afa4b2` | 100 | 5.51 ms | 8.1 | 111 | 8.7 ms |
| `0afa4b2`, which has the other savings too | 100 | 3.61 ms | 4.0 | 65 | 6.9 ms |
| | | | | | |
| `1ae62d3` with `_once_confirmed` for `_once_seen` | 100 | 5.80 ms | 5.6 | 67 | 6.5 ms |
| `1ae62d3` | 100 | 5.23 ms | 4.2 | 54 | 5.1 ms |
| Fsynced | 500 | 2.92 ms | 3.3 | 40 | 10.6 ms |
| In memory | 500 | 2.67 ms | 2.2 | 30 | 7.7 ms |
| | | | | | |
| Fsynced, widest gap | 1,000 | 0.81 ms | 0.31 | 5.5 | 66 ms |
| In memory, widest gap | 1,000 | 0.80 ms | 0.30 | 5.5 | 60 ms |

In memory wins a quarter of the wait and a tenth of the CPU, and nothing at saturation, where the sync was shared anyway.

It is as safe, because an arrival only lets the model start. Nothing reaches a client until the call's row and permission
are on two disks, and a log is synced in order, so that sync covers the arrival too. Two voters having it shows that the
leader was not deposed. If both then lose it, `Decision._record` finds no claim and refuses the row with `ledger_lost`. If a
late copy of the arrival was judged afresh, `built_on` shows the difference, and the row is refused too. Either way no byte
is sent, and the cost is one generation and a retry. An arrival that evicts another request, a replay, and any arrival on a
cluster of one host still wait for the disk. The planted bug `reply_on_a_sighting` shows that the simulator tells the two apart.

**What the lazy outcome costs.** Outside a pause, a `Settle` waits 20 ms for another call's sync, or up to 50 ms from a
saturated worker. If its worker and its leader die together in that time, the call is in doubt, until a quote, a replay or
the trainer settles it. It is never guessed, but a host's death leaves more doubts than it did.

## One log for each shard, or one for each keeper

`41a2706` built the second: one synced file takes every shard's waiting writes at once, and the shards' own files are
written beside it and synced lazily. `3796fc5` took it out.

| | Calls/s | CPU | In the disk's threads | Switches | Wait |
| --- | --- | --- | --- | --- | --- |
| Each shard | 100 | 5.23 ms | 1.32 ms | 54 | 5.1 ms |
| Shared | 100 | 5.55 ms | 1.53 ms | 51 | 5.4 ms |
| Each shard | 500 | 2.67 ms | 0.71 ms | 30 | 7.7 ms |
| Shared | 500 | 2.76 ms | 0.78 ms | 28 | 8.8 ms |
| Each shard, widest gap | 1,000 | 0.80 ms | 0.14 ms | 5.5 | 60 ms |
| Shared, widest gap | 1,000 | 0.81 ms | 0.15 ms | 4.3 | 61 ms |

A keeper's writes come from three leaders, so few coincide, and those that do now queue behind one another. Every byte is
written twice. With wide gaps the threads are a sixth of the cost, which bounds any gain. It did not win, so it was never
put through the disk faults. It might win on a disk that takes many milliseconds to sync and does one at a time.

## Listings

Asking a shard for its next page while the last was being sent was tried, and dropped. Over seven listings of 29,700 calls the median
went from 56,000 to 52,000 rows/s, and with replies from 27,000 to 30,000: both within the noise.

## Wrong guesses

- That `1ae62d3` woke an idle keeper a third as often, as its title says. That came from dividing by a handful of calls. It is two thirds.
- That `match` chains, scans of a rollout's calls or garbage collection mattered. Each is 2% or less.
- That fixed gaps of a few milliseconds would share rounds. They saved 3% of the CPU and added a millisecond.
