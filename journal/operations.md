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

## The control API's finer rules

| Field | Taken by | Promise |
| --- | --- | --- |
| `timeline` | Every request that changes anything or is about a rollout, in its body or query | Once a restore has ended that timeline, the request changes nothing and gets 410 `timeline_ended`. A step of an attempt is told how the attempt ended instead. Without it, a request acts on the present timeline |
| `epoch` | The steps of a checkpoint after the first, and its deletion | Send the value that `prepare` answered. Another attempt under the same name gets 409 |
| `request_id` | Every request that changes anything | A repeat of a recent id does not act again. Ids count only in their own timeline |

A refused `commit`, `restore`, `resume` or `load` may have *spent* its id, as a successful `load` has. A copy then gets 409 `request_spent`, so **give each new try a new id**. The last 64 of each kind are remembered.

If another program may repeat your request under its own id, send an id of the form `after::UNIQUE`, as the Python client and the commands do.

| Field | Default | Meaning |
| --- | --- | --- |
| `generate_ahead` | `false` | Calls that arrive in the pause reach the model at once. Their replies wait for the reopening, and are not in this checkpoint or its counts. `drain_s` does not wait for them, so leave it off if the engines must be idle. |
| `request_id` | none | A `prepare` with the same id gets the same attempt, even once that has ended, and the last 64 ids are remembered. While the attempt is under way, another id is refused as `busy`, and a `prepare` with none joins it. |
| `without` | `[]` | Rollouts that have no snapshot. They go on in the live run and are not listed to resume. A restore cancels them, with the metadata `{"rollbook": "without_snapshot"}`. One that had ended before the close keeps its ending. A name that an earlier try of this commit has recorded stays. |
| `from_timeline` | the present one | The timeline to leave. A repeat, by anyone, gives the same answer and restores nothing more. With `timeline` in its place, only a repeat with the same `request_id` does, and any other gets 410. |

Each field of `stall` is in seconds, and null until its step has succeeded. `prepare_s` and `commit_s` leave out the control store, so a trainer waits a little longer.

| Field | Meaning |
| --- | --- |
| `closed_s` | The longest that any worker's gate was closed. It includes the trainer's snapshots |
| `prepare_s` | From the start of the pause until every worker and shard had reported. It includes any `drain_s` |
| `commit_s` | From the order to reopen until every shard had sealed. Calls flow meanwhile. It is long under [overload](../docs/reference/limits.md#overload) |

| Request | Answer |
| --- | --- |
| `GET /readyz` | For balancers. `{"worker", "pid"}`, with 200 if this worker can serve, even in a pause or with a [full disk](../docs/operations/failures.md#full-disks), which adds `"disk"`. It is 503, with a `problem`, once its host is drained or [cut off](../docs/operations/failures.md#a-host-that-is-partly-cut-off), or has for about 15 s reached no model server that others reach. `?unready=404` makes that a 404, as [HAProxy](../docs/operations/proxies.md#a-host-that-freezes) needs. |

| Field | Meaning |
| --- | --- |
| `control` | `ok`, `unavailable` or [`full`](../docs/operations/failures.md#etcds-quota). If it is not `ok`, `control_problem` says why |
| `etcd_catching_up`, `etcd_left_out` | The running hosts whose etcd member does not vote yet, and those whose member keeps failing reads while the others have a quorum |
| `pause`, `roll` | The paused or [rolling](../docs/reference/rolling.md) checkpoint that is under way, or null |
| `archive` | Null, or its `location`, the checkpoints that it is `saving`, those that have `failed` with the reason, and why the cluster is [`unresumed`](../docs/preemption.md), with any `problem` in reading it |
| `loads` | Maps each checkpoint whose ended rollouts are still being loaded to its `loading` |
| `workers` | Each one's `state` is `open`, `closed` or `missing` |
| `in_doubt` | A call `refuses` checkpoints only if its worker was lost |
| `crowded` | Maps each host that is short of disk space to `low` or `full` |
| `layout` | What the cluster `survives` now: `rack`, `host` or `nothing`. Also the `weakness` that keeps it from more, and the hosts' [`racks`](../docs/operations/racks.md) |
| `silent_hosts` | The hosts on which no keeper answers. If only one keeper is silent, its copies are in their shards' `ailing` |
| `cut_off` | Maps each process that [the other hosts cannot use](../docs/operations/failures.md#a-host-that-is-partly-cut-off), such as `h2/k` or `h2/w0`, to what is wrong |
| `quarantined` | Maps each worker or host that is [kept out](../docs/operations/quarantine.md) to why |
| `gate`, `traffic`, `unresolved`, `disks`, `draining`, `recent_rollouts` | What the [status page](../docs/operations/status.md) shows |

| Status | Code | Cause |
| --- | --- | --- |
| 409 | `timeline_changed` | Another restore has already left `from_timeline`, or a restore names no timeline and has the `request_id` of the last. |
| 409 | `without_changed` | A repeated `commit` names a rollout in `without` that the first did not, and comes too late. Repeat the first, or abort. |
| 409 | `metadata_changed` | It has been committed with the metadata of an earlier `commit` that had no `request_id`. Take another checkpoint. |

## A drain, step by step

SIGTERM or SIGINT drains a worker, whether it is sent to the worker, its node or `rollbook up`. A drain refuses no checkpoint.

1. `/readyz` and `/healthz` answer 503, and new calls get 503 `worker_stopping`. Control requests are still served.
2. Open calls go on for up to `drain_s`, and up to 30 s more if a pause is under way. Those that are still open then get 503 and are abandoned.
   A save to the cluster's `archive` also has `drain_s` and 30 s. A second signal skips this step.
3. The worker leaves the roster, once any pause has ended. The node then stops its keepers.

Give a service manager `drain_s` + 40 s before it kills the node. A node restarts a worker that was signalled alone.

## What the logs do with failures and secrets

Background work that fails is tried again, and says so: `Freeing deleted checkpoints in shard 3 failed 12 times in a row: ...`. The first failure
is logged at once, and later ones at intervals that double from 5 s to 10 minutes. A last line says when the job works again.

Line breaks and control characters in users' text are escaped in both formats. The token, the model servers' key and passwords in
URLs are replaced by `[secret]`, if they have 8 characters or more. A failure to start, and a crash of the interpreter, are plain text.
