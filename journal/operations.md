# Metrics, logs, the doctor and start-up time

## Figures for the whole cluster

If each of 64 workers exported the cluster's state, `sum()` would count every shard 64 times, and a round of scrapes would send
64 x 80 requests between processes, one to each worker and keeper from every worker.

| Option | Requests a round | Against it |
| --- | --- | --- |
| Every worker, and `max()` in each query | 5,120 | A plain `sum()` is wrong |
| A second path, scraped on one worker | 80 | A second job, whose one target can die. With several targets, it is the first option again |
| **The first worker of the roster** | 80 | Its `instance` changes when it dies |

Only the last was built. The counts are arithmetic. A test kills the reporter's host under a real Prometheus, and sees another take
over. A worker that is cut off from the cluster but not from Prometheus can go on reporting its own view beside the new reporter's,
and so raise a false alert. If the reporter dies while the control store is down, nobody takes over, so there is an
alert for silence.

Counting checkpoints at the worker that serves the request was the first idea. It counts a repeated request twice, and misses a
refusal by the pause timer, which no request sees. So those figures come from the control store, read once for each epoch.

A call pays for three histogram observations, of 0.66 µs each by `timeit`. The rest is read at the scrape.

## Testing a proxy

The doctor must leave in the middle of a waiting request, and learn whether the worker noticed.

- **A real call** needs a generation that is slow enough, or a pause. And behind the very proxy that it looks for, the call would be
  recorded as delivered, and go into the samples.
- **Reading the proxy's configuration** works only for the proxies that we know.
- **A route that waits and records nothing**, which we chose. It has an agent's path and key, so it meets the same rules in the proxy,
  and the proxy never sees the cluster's token. It asks the same function as a held call does whether the client is there.

It gives the right verdict on seven configurations of nginx and HAProxy. The same trick that the drill uses, a filter that drops all
of a socket's packets, lets it play a vanished client without privileges.

## Logs

JSON behind an option would have left the logs of a first real run unstructured, so it is the default except on a terminal. The keys are
etcd's, since its lines are in the same file. The formatter is ours, at about 25 lines: most of it hides secrets, which a library would
have left to us as well.

## OpenAPI

The server builds most answers as dictionaries, so the schemas come from the Python client's types. A test forbids any field that they
lack. It found one such field at its first run, and writing it turned up six more.

## Start-up time

We expected to gain by loading each command's module lazily. But they already import everything heavy inside their functions, and all of
them together take about 10 ms to import and 30 ms to register. CPU ms, as the median (and least) of 15 interleaved runs, on a machine
with a load of 70 on 32 cores, so only the ratios are worth much:

| | Before | Fewer collections, and none at exit |
| --- | --- | --- |
| `rollbook --help` | 157 (114) | 135 (95) |
| `rollbook status`, up to its first request | 560 (403) | 401 (323) |
| The same with typer 0.19, which does not load pydantic | | 383 (341) |
| Only importing typer, its pydantic and aiohttp | | 394 (284) |

We kept the collector's settings. Holding typer back gained nothing that showed above the noise. What is left is the libraries, and
going below that would take a second HTTP client. A test keeps heavy imports out of the start.
