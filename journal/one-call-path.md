# One state table for every call

**Every call now goes through one table of states, driven by callbacks. With the changes that it allowed, a reopening costs a worker about 125 ms of CPU, from 380.
In steady traffic the table gained nothing that can be told from noise.**

All figures are from a crowded machine. Two copies of the same code differed by up to 9% side by side, so a reopening is given in the worker's own CPU time.

## The problem

A call was a stack of coroutines, with a future and a timer for each wait. At a reopening each held reply woke three times, in a task of its own.
Two prototypes got round that with second paths. [One](patches/callbacks-beside-coroutines.patch) took usual calls by callbacks, and gained 5 to 14%. But pins, token-in mode,
rolls and common fields all fell back to the coroutine. [The other](patches/crowd-with-its-own-commands.patch) released held replies in bulk, with two more commands. Together they would have put the rule for a permission in three places.

## The design

- `attempt.TABLE` has 21 states. A call waits for one thing at a time, and goes as far as it can in the callback that woke it.
- Rare waits with steps of their own, such as a hold or a ticket, stay coroutines. The table runs one as a task and takes its result, so none was rewritten.
- The shard's client has one core, with callbacks. `ask` is a future around it. Commands leave at the end of a turn, as one message for a shard.
- So a bulk release needs no code. The held calls ask in one loop, one batch answers them, and one loop writes them. Sockets are looked at afterwards, with one timer.
- Limits that few calls reach share a timer. A timer wheel would have woken an idle worker.

## Steady traffic

| A worker, for one chat call | Coroutines | The table |
| --- | --- | --- |
| Futures, timers, tasks, by the ruler | 8.2, 8.7, 2.9 | 4.2, 1.7, 2.9 |
| Bytecodes | 20,343 | 21,440 |
| CPU at 80 calls/s, side by side, one run | 5.01 ms | 4.94 ms |

The wrong guess was that futures and timers were the fixed cost. They are C, and the table that replaces them is Python.
The prototype's gain probably came from the engine's stages and the checks that it skipped.

With the native sieve too, 52% of a worker is the interpreter and 13% the kernel. No function of the call's path has over 3% of the bytecodes. The table and the shard's client have 13%,
and the engine's stages about 7%. Making both free would save a tenth of a worker, so the stages were left as nested coroutines in one task.
The floor for the bytes alone, which is hashing, copying, compressing and the kernel, is about 45% of today's worker. The rest needs fewer rules or another language.

## A reopening

A worker has 625 rollouts, so about 330 held replies and 240 queued calls of 250 KB. Times are its CPU since the release, in ms.

| | Permissions asked | Replies written | Last queued call started |
| --- | --- | --- | --- |
| The table, three workers | 5, 5, 6 | 60, 61, 66 | 365, 383, 388 |
| Queued calls get ready in the pause | 6, 9, 9 | 49, 71, 76 | 133, 170, 186 |
| The same in a later run: median and worst of nine | 12, 14 | 74, 99 | 147, 230 |
| Held requests end last, in turn with the row above | 10, 15 | 64, 97 | 124, 197 |

**A queued call's generation runs in the pause, until it would reach a server.** It waits at `engines.drawing.admitted`, before a server, a weight version or a draw is chosen.
The prototype cached the results of searches instead. This covers pins and tokenising too, and leaves a reopening one write for each call.

**Ending a request starts its client's next,** so held requests end after the queue has started. That moves work, and removes none.

The system calls alone take about 0.07 ms for a held reply and 0.07 for a queued call, so the floor is about 40 ms.

On 16 hosts with 40,000 rollouts, the last permission came 163 ms into the commit, and the last queued call left at 218 ms. Those are medians of three.
In steady traffic there, the table, the shard's client and the watcher had 5.6% of a worker's samples.

## Outcomes

Outcomes and rows of one turn, or of one [beat](shared-beat.md), share a message and an entry. That adds no wait. Its gain is within the noise.

[Keeping an outcome for the next row](patches/outcomes-wait-for-a-row.patch), for up to 50 ms, lost. It took 3%, 3% and -1% off a call's CPU.
A retry or an ending has to call the outcome in, which takes a round trip, and a dead worker leaves more calls in doubt.

[Generating before the arrival is answered](patches/generate-before-arrival.patch) gained 8% as a prototype. It stays out, since a replay or an ended rollout could reach the model.

## What went wrong

- **A timer outlived its state.** A call that was far behind has a limit at the gate. The reopening moved the call on and left that timer, which woke it in a later state and stopped the worker.
  A coroutine's `finally` had done that for free. No random seed has such a call, so it has a script.
- **`stop` acts at once, but a generation counts its draws as it unwinds.** So there is a state, `stopping`, between the two.
- **A standing jam's quota swung,** which the new order of events showed. A worker opened it whenever its own line was empty for a moment. It now needs 2 s of that.
  In ten seconds of the jam, 90 to 127 calls are admitted over six seeds, where it was 79 to 104 over four.
