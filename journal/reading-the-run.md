# Reading as fast as the run makes

A run of 40,000 rollouts makes 5,000 calls a second, and `follow` read about 1,300. No timed run had a trainer that read anything, so
nothing showed it. The aim was 10,000 calls a second in one process.

The figures are from `benchmarks/follow.py`: 6,831 calls in 207 samples of 61,000 tokens, on three hosts of one worker, with Python 3.11. The machine
was shared, at a load of 30 to 60 on 32 cores, so CPU times are steadier than rates. Ways were run alternately, three times each.

## The floor

A call's stored row is 11.6 KB. Its share of a sample is 8.5 KB packed, and 31 KB as the trainer's arrays. By estimate, the trainer needs 15 µs
to receive and widen that, a worker 50 µs to decompress the row and parse its request and reply, and a keeper 15 µs to read, check and send it. So
a trainer can do it alone, but should not lean on one worker that also serves calls.

## What each change gave

| | Calls/s | CPU a call, µs: trainer | Workers | Keepers |
| --- | --- | --- | --- | --- |
| JSON, one request at a time | 1,251 to 1,351 | 566 to 605 | 287 to 297 | 193 to 203 |
| JSON, eight abreast | 1,307 to 1,544 | 601 to 609 | 278 to 281 | 173 to 179 |
| Packed, one at a time | 3,407 to 3,934 | 58 to 64 | 119 to 133 | 126 to 139 |
| **Packed, eight abreast** | **10,103 to 10,399** | 51 to 54 | 113 to 123 | 101 to 107 |

The cluster's figures include its idling, which is why a slower reader seems to cost the keepers more. The first packed version read
4,670 to 6,303 calls a second, at a load of 60. Two changes to the worker followed, timed on rows in memory:

| A worker's CPU for a call | µs, in three processes |
| --- | --- |
| The first version | 120, 112, 123 |
| One decompressor for each thread, in place of one for each row | 68, 98, 107 |
| And logprobs sent as they are stored, not as 64-bit floats | 81, 79, 79 |

The 68 is out of line, and is probably a moment when the core had no busy neighbour.

- **The frame keeps the JSON** for everything but the arrays. One function describes a sample in both forms, so a new field cannot reach only one.
- **The mask is not sent,** nor the zeros of the logprobs, since the spans say where they are.
- **Requests go out in rounds.** Reading ahead while the caller works would overlap more, and was not built. An async trainer that blocks its loop for a
  training step would come back to requests that had timed out. [A window on its own thread](sliding-window.md) later replaced them.
- **A request is sized by the bytes of the last round's arrays,** because routed experts make a rollout tens of times larger. With 4, 8 and 14 MiB the rates were
  8,245 to 9,561, 10,043 to 12,157 and 9,711 to 12,594. Four requests abreast gave 7,891 to 10,730, and sixteen 9,532 to 11,286.
- **The worker gives way each millisecond,** and after each sample. Its longest turn of building took 1.3 to 1.6 ms of CPU. Giving way after every call made that 0.9 ms, at a slightly higher
  cost, but took ten times as many turns of the loop, and on a busy worker each of those waits for other work. One very long call or sample is still one turn.

We expected the workers to be all of the cluster's cost, but the keepers spend nearly as much. About 20 µs of theirs is idling. By profile, the rest is spread over a
system call for each row, socket writes, reading each record for both the outline and the rows, and the synced round that confirms each answer. That is left as it is.
`all_samples` is packed too, but is one stream from one worker.

## In the timed runs

The timed runs now follow, delete and save. With 500 rollouts at 105 calls a second, and runs side by side, that added 0.24 to 0.37 ms of the workers' CPU to a call and
0.38 to 0.59 ms of the keepers'. That includes polling for endings and the drill's own listing of each rollout before it goes. The trainer read only about a tenth
as many calls as the agents made, since the runs were short. The added p50 moved by under 0.4 ms, and the p99 went from 31, 23 and 20 ms to 32, 32 and 21.

## A rollout's worker

`base_url` picks a worker on the host that is home to the rollout's shard, so that a call's requests to its leader cross no network. The server
tells the homes beside the timeline, which a client already asked for once. It tells homes and not leaders, because a URL outlives a failover.

The client ignores homes unless they spread rollouts evenly over exactly its own URLs. The number of shards is fixed, so a cluster that grew from three hosts to
sixteen would otherwise send every call to six of them.

On one machine there is no round trip to save. Against random routing, side by side, the workers' CPU for a call went from 4.70, 4.66 and 4.34 ms to 4.45, 4.49 and 4.11,
and the added p50 from 15.7, 11.8 and 9.1 ms to 15.0, 11.8 and 9.0. That gain is probably from keeping to one worker, which `base_url` did before. Two of the three random runs
did not pass: with no hold, their one checkpoint held no reply, so exactness was untested. They broke no promise.

## The client's choice of a worker

The Python client stays with one worker, and moves to the next if it cannot connect, loses the connection or gets a 503. While
it waits for an answer it probes that worker's `/healthz` every 0.5 s, and moves on when a probe has no answer for 2 s.
Of each kind of request, at most 64 are under way on one event loop. The rest wait, which counts against `timeout_s` only while none is answered.
A stopped host costs about 2.5 s, and a slow `prepare` is left to finish. Retries carry the same `epoch`,
`from_timeline` or `request_id`, so they do not act twice, within limits. After `Unavailable`, the
same client's next `prepare` of that name takes up the same attempt, and one of another name aborts it. A `with` block that cannot begin tries for 10 s more to abort it.

Any worker can serve any rollout, but `base_url` prefers one on the host that leads the rollout's shard, which saves each call some round trips. It picks
among all of the client's `urls` instead if the cluster did not say which hosts those are, if `urls` are not exactly their workers (as with a proxy or a subset), or if some
hosts lead more shards than others and would get too many agents.

It then asks that worker's `/readyz`, unless it did in the last 0.5 s, and picks another if the answer is not a 200. So `base_url` blocks for one request, or for up to 3 s
the first time that it meets a silent host. A worker that failed is asked again in the background. If no worker is well, it gives its first choice.
