# What a call keeps, and finding the rollouts that went wrong

The ledger could say why a call was in a checkpoint, but not when it came, how long it took or where it went. A context overflow showed only as `upstream_rejected`. No command listed rollouts or printed one.

## Where the fields are

They are beside the call in its shard's book, not in its row. A failed call has no row, and a list must not read rows. A checkpoint's digest covers only ids and parents, so old ones verify as before.

| Time with the model, server and usage | Memory a call, with a URL of 26 characters |
| --- | --- |
| As a decoded struct | 295 bytes |
| Packed, and opened only for a reader (built) | 81 bytes |

With the arrival's date, a call takes 58 more bytes in the log, in its rollout's record and in an archive's index, and 136 more in memory. They ride on commands that a call sends anyway.

| Instructions a call, by `benchmarks/ruler.py`, one run each | Before | After | |
| --- | --- | --- | --- |
| chat | 11,969,691 | 11,981,873 | +0.10% |
| tools | 12,597,805 | 12,625,878 | +0.22% |
| token-in | 17,704,910 | 17,737,326 | +0.18% |

## A failed call's request

The request that overflows a context is a rollout's largest, and an agent may repeat it thousands of times. So it is cut to 8 KiB and compressed, and only the last three are kept. A request of 4 MB of source code becomes 2,060 bytes in 9 ms, and one of 61 MB takes 127 ms. A 503 keeps no request, since an outage would make every rollout store some at once.

Storing it whole, like a row, was not built. Compaction, verification and the disk's budget would each have needed another kind of blob.

A worker reports on a call even if a cancel or a retry has ended it first. That is what names the server of a call that hung.

## The list

A shard walks its rollouts downwards by number, and the worker merges the shards by date. A prefix and `state=live` are decided without reading a record. The other filters read each one, which saves an index that every call would have to keep up.

These are for 100,000 rollouts of one call, a tenth of them live, on three hosts and six shards of one busy machine. Each is the median of three, through the Python client, by `tests/page/measure_list.py`.

| Search | Found | A shard is asked when it runs dry | All that are low are asked together (built) |
| --- | --- | --- | --- |
| The newest | 50 | 0.04 s | 0.06 s |
| A prefix | 11 | 1.4 s | 0.8 s |
| Live | 10,000 | 4.4 s | 1.5 s |
| Failed | 0 | 11.3 s | 6.6 s |
| All | 100,000 | 25.2 s | 9.3 s |

A search that reads every record takes longer with longer rollouts. That was not measured. A page ends after a second, however little it has found.

## Wrong guesses

- The field was first called `error`. Clients take an answer or a line with that key for a failure of their own request, so `explain` raised the agent's error at the trainer. It is `failure`.
- The simulator's check first allowed for the run's clock skew. A cluster that loads another's archive has its own skew, so each request now notes its worker's clock.
