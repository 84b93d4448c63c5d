# Control requests within the limits swamp a worker

**Found by** a model testing limits from outside.

**How it showed.**

| Requests | Before | Now |
| --- | --- | --- |
| 2,000 forks at once | Other calls waited 20 s, and some failed | They wait 0.2 s. 703 forks got a 503 after 20 s |
| 64 readers of 35 MiB of metadata | The worker reached 4,255 MiB, or died under a cap | 256 MiB, and all are served |
| One repartition of 15 MiB | 6 s of silence, 1,263 MiB and a fenced worker | No silence, and 147 MiB |

**Cause.** Each request paced itself, and nothing bounded their number. A repartition unpacked all its cursors in one step, into sets.

**Fix.** Forks, listings, large bodies and large metadata each wait for room of their own, so none holds up a checkpoint. All listings together take about 30 ms of each turn of the loop.
A repartition reads one cursor in each step, and packs its places. A worker's waiting readers of endings ask its shards at most 2,500 times a second: 1,000 of them had kept calls waiting for 11 s.

**What failed.** The answer to a change gave back its room before it was sent, and a model testing from outside took a worker to 4,800 MiB so. It now peaks at 321.
A count alone let 64 readers of a million tokens each take 2.6 GiB, and delay calls by 8 s. Named rollouts' samples now take room by their size, and a long step is followed by a rest.
Readers of endings still take no room, since each may wait for 25 s. 160 that read the same 60 MB took a worker to 1.6 GiB.

**Cost.** A request that finds no room within 20 s gets a 503. Readers that stop reading keep their room, so 64 such listings, or two of large metadata, send later ones to another worker.

**Test.** `tests/limits/test_crowds.py` and `tests/limits/test_bulk.py`.
