# Agents that outlive a host

Killing one of three hosts killed 27 of 90 agents, and `base_url` went on handing that host out. When the host went silent instead, they hung until their own timeout.
[Earlier figures](earlier-figures.md#agents-on-a-lost-host) has the runs since. The options below were weighed by reading, and only the chosen ones were built.

## Noticing a silent worker

A generation or a pause is as silent as a dead host, so no timeout on the call will do.

| Option | Why not |
| --- | --- |
| Short TCP keep-alives | A frozen host's kernel answers them. And they drop a held call when a snapshot stops the sandbox's network while its kernel runs |
| Heartbeats on the call's connection | One that is sent to a frozen sandbox is retransmitted ever more slowly, so the client could look silent at the reopening and lose its held reply |
| Probing `/healthz` | It asks the keeper, and took 1.4 ms of the cluster's CPU against 0.8 ms for an empty receipt, each on a new connection |
| An empty receipt, after 3 s of silence | Chosen. All of a process's calls share it, and a short call sends none |

Two failed probes are not enough, since the agent may be the one that was stopped. So another worker must answer between them. That bounds the wait at 3 s and two probes
of 2.5 s, and the slowest calls were 8.3 s longer than usual. Two probes outlast the cluster's own patience with a worker, so one that is slow for everybody has been fenced by then.

`python -m tests.network.measure_agents none client 24` looks for false alarms. Its generations take 35 s, and in a pause of 25 s it drops every agent's incoming packets for 18 s and
stops half of them. Of 101 calls, 17 were held, and none was abandoned.

A first version took any answer as the end of a worker's trouble. The answer to a probe then sent a call straight back to a draining worker, so refusals now have a clock of their own.

## One implementation

The SDKs take an `httpx2` client. Its own transports cannot be interrupted from a blocking call, and a receipt must leave while the agent runs a tool. So both clients hand
each request to one event loop in a thread, which uses aiohttp. The client reads a stream whole before the SDK sees it, which costs nothing, since the events come all at once.

## Cost

`python -m tests.agent.measure`: the median of five alternating rounds, with one call at a time and a model that takes no time. The machine's load was about 65, so differences
of a millisecond or two are noise. Each cell is the SDK's own client, and then ours.

| Request | Client | Wait, ms | The agent's CPU, ms | The cluster's CPU, ms |
| --- | --- | --- | --- | --- |
| 1 KB | Blocking | 17.7, 19.5 | 3.5, 4.5 | 6.7, 6.8 |
| 1 KB | Async | 12.8, 16.1 | 4.0, 4.4 | 5.2, 5.5 |
| 128 KB | Blocking | 14.6, 16.7 | 3.7, 4.6 | 6.3, 6.8 |
| 128 KB | Async | 19.0, 18.9 | 5.4, 5.6 | 7.6, 7.1 |
| 2 MB | Blocking | 66.7, 67.4 | 6.8, 8.8 | 24.3, 26.5 |
| 2 MB | Async | 94.5, 115.8 | 9.8, 10.7 | 29.6, 33.3 |

The least that this design can add is two wake-ups of a thread for each call. A process also keeps a second connection to its worker, for probes and receipts.

## `base_url`

The roster lags a death by seconds, and says nothing of a proxy's URL. So the client asks the worker that it is about to give out, at most twice a second.
4,000 rollouts that start together then cost one request for each worker, and a `base_url` took 0.01 ms when the answer was fresh.

## The proxies

The free nginx has no health checks, and a frozen kernel takes its connections, so 10 of 30 new calls hung. It now sends each request to the worker that has just answered
`/healthz` in an `auth_request`: 0 of 30. The 10 of 30 that were open at the freeze still hang, since nginx cannot end them.

HAProxy can, with `on-marked-down shutdown-sessions`, and then none of either kind hung. But a draining worker's 503 would mark it down too, and end the calls that it was finishing.
So its check asks for a 404 in that case, which HAProxy takes to mean no new requests.

## The rules as built

A worker that is draining, cut off or not yet joined refuses all new connections for 3 s after each 503 to a call that came by the `dns_name`, so that the SDK's retry takes the next address.

**It finds the other workers.** They are the other addresses of the URL's name, and those that its own worker lists at the first request. It ignores a list that lacks
its own URL, since behind a proxy those addresses may mean other machines.

**It tries another worker** if a connection fails, or on a 503 that is one worker's own. It keeps trying for 30 s after the first failure, and the SDK's retries come on
top. A try that lasted longer than that, such as one that a [snapshot drops](../docs/agents.md#snapshots-that-drop-connections), starts the 30 s afresh, up to 20 times.
`upstream_unavailable`, `disk_full`, `ledger_busy`, `rollout_busy` and `rollout_too_large` are left to the SDK. A stream fails over too, since the SDK sees none of it until all has come.

**It notices a silent worker.** While a call waits, the client probes its worker after each 3 s of silence. It leaves once two probes have had no answer for 2.5 s each, and
another worker has answered in between. The cluster fences a silent worker sooner than that. A draining worker refuses connections, so after a refusal the client leaves only if
another worker says that the cluster has dropped this one, or if, on Linux, the call's own keep-alives go unanswered, as behind a firewall. So it stays through any generation, pause or drain,
and through a snapshot that stops its own process or network. The SDK's timeout still bounds a call that is not streamed, and one of over 30 s ends a stream whose worker has been silent for that long.

A worker keeps each rollout's pieces of requests apart, in memory. They outlast a restore, a rewind and a deletion, until they are pushed out. Behind a proxy that takes workers in turn, the clients go back to whole requests.

## The HTTP client's rules

- **It finds the other workers** from the addresses of the URL's name, and from its own worker's list. Behind a proxy it ignores that list.
- **It tries another worker** if a connection fails, or on a 503 that is one worker's own. It keeps trying for 30 s, and the SDK's retries come on top. A stream fails over too, since the SDK sees none of it until all has come.
- **It leaves a silent worker** after about 8 s, but stays through any generation, pause, drain or snapshot. The SDK's timeout still bounds a call that is not streamed.
- **It keys its retries,** the SDK's own included. So a reply that was sent and lost is [replayed](../docs/reference/api.md#repeated-requests), and not generated again.
