# A keeper's rounds by callbacks, and native writes

**Decision:** a follower is fed by one machine of callbacks (`keepers/feed.py`), held answers need no future, and native threads do the log's synced writes.
**The aim was half the keepers' CPU. They take 7 to 18% less than at `1b8c8a4`,** though every arrival has since gained proofs, a salt and a count of draws.
Only [sharing rounds](shared-beat.md) comes near half, and that costs latency.

Figures are from `benchmarks/beside.py`, with two clusters on four cores of a busy machine. Trust the ratios.

| Keepers' ms a call | `1b8c8a4` | `cf6484de` | Context switches, the workers' too |
| --- | --- | --- | --- |
| 80 calls/s a worker, with the beat kept off | 2.66, 2.61, 2.55 | 2.48, 2.22, 2.26 | From 23, 30, 29 to 19, 21, 21 |
| The same, with the beat on by itself | 2.86, 2.63, 2.61 | 1.93, 1.48, 1.54 | From 25, 31, 31 to 14, 14, 16 |
| Saturated by 16 callers a worker, so with no beat | 2.07, 1.50, 1.78 | 1.70, 1.27, 1.49 | From 23, 21, 22 to 17, 15, 15 |

## Each change by itself

| Change | Gain |
| --- | --- |
| Callbacks and native writes, together | 2.82 to 2.51 ms and 27 to 22 switches, in one run. By the ruler, 21 futures to 6, 4 tasks to 1, and 29,400 bytecodes to 26,700 |
| Their prototypes, apart, in % of a whole call | Callbacks 2 and 1. Native writes 3 and 2 |
| The rules find a call's own facts and commands first | 300 permissions in a batch: 1.71 to 0.91 ms on the leader, and 0.43 to 0.26 on a follower. 300 outcomes: 4.84 to 3.31, and 2.18 to 1.87. Best of 30 |
| The count of draws rides in the fact that ends a claim | In a simulated jam, facts that said only "none was drawn" were 46 of 670 KB of the log, and left too little room for rows |

## The roofline

A call that shares nothing needs two rounds. That is ten messages, two synced writes, and nine wake-ups of a keeper's loop.
The kernel's part of those is 27% of the keepers' time, or about 0.6 ms, and no change to the Python touches it. The rules, on all three copies, are about 15% of the samples that hold the interpreter's lock.
The rest is a flat profile of small functions: no symbol but the interpreter's loop and the scheduler has 3%. A bytecode takes about 50 ns, probably since each wake-up finds cold caches.
So a half needs fewer rounds, or replication in native code, which the simulator could not run.

We had guessed that tasks and futures were much of the cost. Removing three quarters of them removed a tenth of the bytecodes.

## What lost

| Idea | Gain | Why not |
| --- | --- | --- |
| Callbacks only for followers that have caught up, beside the coroutine | As above | It wrote each rule twice. Now only the wait for data differs |
| [Chores on one tick](patches/chores-on-one-tick.patch) | None | All chores are about 5% of the profile, and the janitor would lose its jitter |
| [Followers fold later](patches/followers-fold-later.patch) | 1% of a call | A follower would answer for entries that it cannot fold |
| [`O_DIRECT` into allocated space](patches/direct-writes.patch) | 1 and 3% | It changes what recovery sees |
| [The keeper in the worker's process](patches/keeper-in-the-worker.patch) | 14% | They fail together, and saturated throughput fell by a quarter |
| CRC-32 from zlib-ng or ISA-L | 10 times as fast | Checksums are 2% of the keepers' time, too little for a dependency |
| Answering an arrival with no round | Not built | Losing one host would fail calls on the others |

## What the tests showed

- The drill's faulty disk replaced `os.pwrite`, which a native thread never calls. The module now exports the pointer that it writes through, so the faults pass through the real C.
  In the matrix's disk faults, keepers stopped 30 times for a full disk, 38 for a failed sync and 5 for a stall.
- New timing exposed an old bug. A decision that wanted two long records waited until both were free at once, and deletions that each wanted one starved it.
- A script that was meant to tear a write also cut its worker off, in 3 of 59 seeds before the change and 4 after. It now waits for the worker.
- A copy that is removed can no longer depose its leader with a late answer, since its feed drops that. The planted bug has to undo both guards.
