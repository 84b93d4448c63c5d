# A trainer that keeps up with 100,000 rollouts

On 16 hosts, the drill's trainer was a minute behind 40,000 rollouts, and then ran out of 16 GiB. Yet one process [reads 10,000 calls a second](reading-the-run.md) from an idle cluster.
The aim is 12,500 a second over eight ranks, under 5 s behind: 1,563 calls or 47 rollouts a second for each. All figures here are from five cores of a shared machine, which also ran the cluster and its load.

## The memory

The drill turned the cycle collector off, since its millions of rows have no cycles. The client had one. The timer that limits a request's wait was a closure that named itself, and it held the timeout,
which held the task, which held its answer. With the collector off, following 115 rollouts with 120 MB of arrays grew the process by 105 to 111 MB each time. So 16 GiB is about 17,000 rollouts of that size.
With the collector on, the arrays still waited for it, and it does not count their bytes.

The closure no longer names itself, and the drill only raises the collector's threshold until it checks the record. The same reading now grows the process by 12 MB at first, and then by 4 at most, with the collector off.

## The floor

A call's share of a sample is 8.5 KB packed. A rank's eighth is then 13 MB a second, and by the earlier estimate a call needs 15 µs of the trainer, 50 of a worker and 15 of a keeper.

| `benchmarks/follow.py`, samples of 61,000 tokens | Rate | CPU, µs: trainer | Workers | Keepers |
| --- | --- | --- | --- | --- |
| Reading on an idle cluster, for a call | 10,900 to 11,500 calls/s | 43 to 47 | 117 to 118 | 112 to 118 |
| The same before ranks, on a quieter machine | 13,500 to 17,100 | 27 to 40 | 92 to 103 | 70 to 88 |
| Deleting, for a rollout of 33 calls | 1,850 rollouts/s | 310 | 94 | 943 |
| One rank, on three workers that calls saturate | 5,100 to 6,400 calls/s | | | |

Reading and deleting all of 100,000 rollouts takes about 3.3 cores of the hosts' 256, and 9% of a core in each rank. That is three times the floor, and was left alone. The first two rows were not run alternately.

## The lag is round trips

A rollout is listed, outlined, read and deleted, and on busy hosts each step waits in two or three queues.

| Change | What it gave |
| --- | --- |
| **A worker asks several shards for rows at once.** Rollouts that end together are on different shards, and it asked for them one after another | A request for 8 of them on saturated workers took 130 ms, from 212. One run each |
| The same change, in `drill scale` with 24 shards and small rollouts | Nothing: a median lag of 1.2 and 1.4 s, against 1.1 and 1.2. Added latency was 290 to 450 ms there and varied more than the lag, and a request named about four rollouts |
| Building samples for 5 ms at a time, in place of 1 | 124 ms from 130, and 17% more calls a second in one run. Not kept, since calls would wait for it |
| **Each rank of the drill is a process,** whose deletions overlap and whose listings fail over. One loop did it all beside the checkpoints, and asked dead hosts in turn with no limit on connecting | Not measured by itself |

`rollbook drill scale` on three hosts of one worker then gave these, with every checkpoint saved and every promise held. The first run is from before the rows were asked for at once.

| Ranks | Calls/s | Added latency, median | From an ending to its samples: median, worst | To its deletion |
| --- | --- | --- | --- | --- |
| 1, with the cores overloaded and requests of 6 KB | 1,203 | 196 ms | 0.8 s, 3.0 s | 1.4 s, 3.8 s |
| 8, with a restore and requests of 70 KB | 366 | 22 ms | 0.1 s, 0.8 s | 0.4 s, 1.4 s |

A rank had at most 68 MB.

A worker waits up to 3 s for a silent client's last reply before it gives the samples, which may explain the worst lags. The rank's later endings wait behind that one. The shard could hold such an ending back
instead, but it has no clock to limit that by, so this was not built.

## Polling

Eight waiting ranks on an idle cluster of 48 shards cost the workers 0.26 of a core and the keepers 0.23, or about 65 µs each for a question. With about 60 endings a second, it was 0.52 and 0.63, samples included.
At 128 shards that would be a sixth of a core on the one worker that a rank asks, so a follower's eight workers now take turns. That moves the cost, and was not measured again.

Eight ranks have not been run against 100,000 rollouts here. That needs the 32 hosts.
