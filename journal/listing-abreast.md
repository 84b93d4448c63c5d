# Reading the ledger back

**The problem.** At 100,000 rollouts, listing 1.9 million rows took 240 s, and the first save wrote 26 GB in 60 s. We had no figure for what either could be.

**Decision:** a listing asks up to 16 shards at once, and gives their pages by turns. A page ends between two rollouts where it can, so a rollout's rows stay together. Saves and loads stay as they are.

## Why it was slow

One page of one shard was under way at a time. A page of 1,000 rows took 126 ms on those hosts, in a keeper that reads records and then waits for a round of its log. The worker needs 7 ms for it, so all but one keeper and the worker were idle.

`benchmarks/reading.py` at 61,438 rows of 5.6 KB, with three hosts on five cores of a busy machine, in one run each:

| | Before, s | After, s | CPU a row now, µs: the worker | Keepers | The reader | The limit |
| --- | --- | --- | --- | --- | --- | --- |
| `GET /v1/calls`, just after a restore | 1.80 | 1.12 | 9 | 25 | 2 | 0.55 s, for one worker's loop |
| A checkpoint's calls | 1.58 | 0.58 | 7 | 8 | 1 | 0.43, the same |
| `book.calls` | 1.49 | 0.63 | 7 | 8 | 9 | 0.55, for the reader's loop |
| With replies | 5.53 | 3.15 | 45 | 35 | 3 | 2.8, for the worker's |
| `book.all_samples` | 9.99 | 8.80 | 84 | 55 | 26 | 5.2, the same |
| A save of 346 MB | 3.39 | 3.04 | 36 | 47 | | 1.0 on five cores |
| A load | 3.19 | 3.42 | 27 | 118 | | 1.8, the same |

The last two did not change, and so show the noise. A row's line is also built in one step now. The worker's CPU fell from 11 µs to 7, and the two changes were not timed apart.

At 251,069 rows the rates were alike: 87,000 to 100,000 a second in plain listings, 22,000 in a save and 23,000 in a load. At 2,291, each step took at most a third of a second.

## What stands in the way

A listing is now bound by one worker's loop: 140,000 rows a second, or 12,000 with samples. `share=` spreads that over more, and the large drills now ask for 16 shares, each of which is repeated alone if it breaks off.

A save already passes stored bytes on as they are, and all workers share it. It takes 83 µs of CPU for a row of 5.6 KB, so seven cores fill the 440 MB/s that [the one gateway](what-a-save-reads.md) took at 100,000. **The store was the limit there.**
A load writes three copies, at 40 µs a row each.

| Left out | Why |
| --- | --- |
| Keepers write the JSON | It would put the API's form in the ledger, and `share=` gives the same spread |
| A cursor from which a broken listing goes on | A share is the same with no new format. Our client still does not repeat one by itself, since its caller has had part of it |
| No round of the log for a sealed checkpoint's page | With 16 pages under way, nobody waits for it |
| Asking for a sample's next rows before the last are used | It was tried. 5.96 and 5.39 s became 4.13 and 5.04, but the CPU a row fell as much, so that was the machine |
