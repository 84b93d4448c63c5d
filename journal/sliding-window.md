# A rank that reads through a long tail

**Decision:** `follow` lists and reads side by side, through a window of 8 to 64 requests, on a thread of its own.

With 100,000 rollouts on 32 busy VMs, eight ranks fell up to 147 s behind, at a quarter of a core each. Each had to read 47 rollouts a second.
A rank asked for a page of endings, and then for their samples in rounds of eight requests. Each round waited for its slowest.

## With a long tail

`journal/experiments/follow_latency.py` has mock workers whose answers take 0.6 s, and 4 s at p99. A page takes the slowest of four such, up to 2 s. A rollout counts as 1 MB.
Each design ran three times for 40 s, in turn. The last ran its three at once.

| | Rollouts/s with a backlog | Lag at 47 a second, s: median | Worst |
| --- | --- | --- | --- |
| Rounds of 8, as it was | 24, 27, 24 | 12.0, 14.5, 17.8 | 22.5, 21.1, 22.1 |
| Rounds of 64 | 77, 101, 89 | 9.3, 7.8, 9.5 | 17.8, 12.3, 14.8 |
| A window of 8, with pages beside it | 30, 38, 37 | 8.2, 8.7, 10.3 | 13.5, 13.2, 16.1 |
| It widens to 32 | 71, 88, 89 | 4.6, 4.2, 4.8 | 8.7, 7.7, 9.2 |
| **It widens to 64** | **109, 133, 130** | **4.1, 4.1, 4.3** | **6.6, 7.7, 7.9** |
| And [a slow request goes to a second worker too](patches/ask-a-second-worker.patch) | 190, 202, 189 | 3.7, 3.8, 3.8 | 7.1, 7.4, 6.6 |

The other losers differ only in `ABREAST` or `WIDEST`. Asking twice was not kept. It barely shortens the lag, and adds load to busy hosts.
The mock also flatters it: its delays are independent, while a second worker would wait for the same slow shard.

**The worst lag is still over the aim of 5 s here,** since rollouts are given in order, and one slow request holds up those behind it. This page has no figure from VMs for the window.

## Without one

The 297 rollouts of `benchmarks/follow.py`, on three real hosts and six shared cores, three times each in turn. Both gave the same samples.

| Calls/s | Idle workers | Workers busy with calls | The trainer's µs a call, idle |
| --- | --- | --- | --- |
| Rounds | 13,741, 14,643, 15,535 | 6,961, 6,128, 7,974 | 29, 28, 25 |
| **The window** | 11,615, 15,784, 16,754 | 7,244, 7,959, 8,648 | 35, 33, 29 |

## What it keeps

- **A caller may block its loop.** Requests under way end on their own thread, and none begins until the caller is back. One that gave up meanwhile is asked again, so `Unavailable` can take two timeouts.
- **Memory is bounded.** A request is sized for 8 MiB, so the window is about 64 MiB at first and 512 at its widest. It doubles only after the caller has waited 0.25 s with no room for listed endings. It never narrows, but a rank that has caught up leaves it nearly empty.
- **A dead shard holds up no other.** The feed is listed again from the last cursor given, as before. What was read of the other shards is now kept, and gets the new cursors.

Workers were left as they were, since they [already ask several shards at once](keeping-up.md#the-lag-is-round-trips).
