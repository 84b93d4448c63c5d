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

## What the doctor checks

| Check | Fails if | Warns if |
| --- | --- | --- |
| `config` | The file or the certificates would stop a node | |
| `layout` | | It would not survive the loss of a host or of a [rack](../docs/operations/racks.md), or its racks are very unequal |
| `kernel` | It cannot say how much of a reply a client has acknowledged, as under gVisor or before Linux 5.4. A host refuses to start there | |
| `open files` | The hard limit is too low for a worker that gets twice its share of `--rollouts`, which is 4,000 by default | |
| `ports` | One of this host's ports is taken, and its node is not running | The kernel may hand them to outgoing connections |
| `network` | Another host's name does not resolve or means loopback, or a port is silent | |
| `dns name` | The `dns_name` does not resolve | It lacks a host's address |
| `disk` | `dir` cannot be written, is in memory, or is full | It is on a network file system, or nearly full |
| `fsync` | | Of up to 200 syncs, the median takes over 20 ms or the worst over 250 ms |
| `etcd` | It is missing, or older than 3.4 | It predates 3.4.42, 3.5.28 or 3.6.9, which fixed stale reads, or is 3.8 or later |
| `engine` | A model server's answer lacks token ids or logprobs | The next turn's prompt does not start with this turn's tokens |
| `proxy` | It hides a client that closes or resets, or refuses a request of 4 MiB | It has not passed on a client's disappearance after 8 s |

## The SQLite broker

Only the broker opens `control.db`, and it is in no host's process group, because a host that was frozen inside SQLite would keep the file locked for all the others.
Any process that finds it missing starts it, and it exits with its last client.

## Details of a node

It waits up to 5 s between restarts of a child that keeps dying. Each open call takes two or three file descriptors, so it raises its limit on those to the hard limit.
A signal to its whole process group also stops its keepers, which it starts again for the rest of the drain. In a drain, lists and long answers that are being read have the same time as open calls, and a save that has been failing gets one more try.
