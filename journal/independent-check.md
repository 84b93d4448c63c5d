# Checking the promises from outside

The drill and the simulator were written beside the product, and could share its misreadings. So `tests/independent` was
written from the manual alone, without reading the source. It has its own model server, raw-socket agents and trainer.

    PATH=.tools/bin:$PATH .venv/bin/python -m tests.independent \
        --seed 1 --duration 180 --control etcd --rollbook .venv/bin/rollbook

It prints `kept`, `BROKEN` or `untried` for each check, with counts, and exits 1 on any violation. It then keeps the logs
and `record.json`, which `--recheck` judges again. The seed fixes the faults and the agents' choices, but not the timing.
Restarted processes load the source afresh, so put a copy on `PYTHONPATH` if you will edit it meanwhile.

The results below are for commit `b059c8f`. None of the five promises was broken. Two other statements in the manual
were, so a whole run exits 1: see [the findings](#what-it-found).

## How it knows

- **When a reply arrived** is the client kernel's timestamp, so a starved checker cannot move it into or out of a pause.
- **What a leaving client got** is known exactly for resets and silence: a socket filter drops all packets first, and
  then the buffer is read. A plain `close()` outside a pause can race with a reply, so that one call may go either way.
- **Which generation a row holds** is numbered in its first logprob. This tells apart replies with equal text.
- **Each check can fail.** Every run plants up to 22 violations in copies of its own record, and fails if one is missed.

Each round has one of 16 faults at one of 10 phases, in seeded order. Workers, keepers, hosts and the control store are
killed or frozen; a host returns with its disk whole, old or empty; all hosts die at once, and one may lose its disk; or a
worker, a node or a host's whole group gets SIGTERM. The phases are before and in `prepare`, the pause, in and after
`commit`, in `abort`, in and after `restore`, and in `save` and `load`. Runs of 120 s or more without `--faults` also have
a trainer that dies in a pause, and a host that stays dead until a checkpoint commits.

A round in `save` or `load` is a *move*. It saves two checkpoints under load, deletes the cluster, starts one with another
number of hosts, loads both and restores the newer. The same agents go on, so every check spans the move. `--tls` runs the
faults over HTTPS, with TLS between hosts.

## Promises under faults

| Promise | Check | Cases |
| --- | --- | --- |
| A checkpoint has every call delivered before the close | Against each receipt, and what the timeline inherited | 880,281 |
| It has every held call whose client stayed | For calls whose worker had nothing generating before the commit | 1,642 |
| It has no abandoned, carried or later call | Each row needs a receipt at the right time for its kind | 444,107 |
| It never changes; counts and rollouts agree | Listed again before a move, or after all restores and a full restart | 70,316 |
| A pause is silent, and admits nothing | Arrival times at clients and at the model | 753 |
| A received reply survives | In the ledger before each restore, and after a full restart | 128,030 |
| Tokens are the model's; an id is unique; no aborted generation | Against the model's own record | 1,183,429 |
| `delivered` and `owed` mean what they say | Against receipts and checkpoints | 74,668 |
| A restore shows the checkpoint, and nothing else returns | Rows, links, replays and samples | 207,131 |
| A restored agent gets its held reply | Agents are rewound to the pause | 791 |
| A continuation links to its call | `verified`, unless the model gave equal replies | 175,757 |
| A link is never wrong | Against the id that the agent really continued | 219,525 |
| A worker lost in a pause refuses it | Against the times of faults | 27 |
| No call waits over 30 s | To the model or an error; time on a frozen worker is not counted | 116,173 |
| Errors are 503 with `Retry-After`, or a 410 with a cause | Every answer that is not a reply | 4,210 |
| The cluster recovers | Health, replies and a commit after each fault | 219 |
| SIGTERM fails no call that the model has, refuses no checkpoint, and ends within 70 s | Against the times of signals | 323, **1 broken** |
| A loaded checkpoint equals the saved one, and shows nothing before its restore | Rows with tokens, rollouts, samples and state; `archive verify` | 80,403 |
| Samples are longest runs, and train on each token once | Recomputed from the rows | 593,940 |
| Rows have the weight version in force | Against the trainer's changes and restores | 219,525 |

The cases are from 17 runs on both control stores, with 3 to 5 hosts, four of them with TLS: 116,173 requests, 219 faults
(59 of them SIGTERM), 497 committed checkpoints, 92 restores and 38 moves. In 35 moves the fault struck during the save or
the load. A row counts once for each listing that it is in. The seeds were 101 to 104, 201, 202, 301 to 306 and 401 to 405;
the first four ran before SIGTERM and moves were added. The runs shared 10 cores of a busy machine.

## Promises staged one by one

`--only api` drives a quiet cluster through 568 expectations. In the last run on each store, 3 (SQLite) and 7 (etcd)
were not met, all of them from the first two findings below.

| File | Promises |
| --- | --- |
| `probe_calls.py` | `cluster.json`, keys and ids; what goes upstream; 4xx, 5xx and aborts; what keeps a link; the table of repeats; no reply with one copy; three dialects and `previous_response_id` |
| `probe_control.py` | Every control request and its repeat; `busy`, `epoch`, `request_id`, `pause_limit_s`, `drain_s`, `on_doubt`; metadata; each fate in a pause and after a restore; ack, abandon, cancel and finish; overtaken retries; superseded samples, endings and weights |
| `probe_edges.py` | A reset after a whole reply; fenced workers that wake, with a reply or with a trainer's old request; stragglers in a pause; repeats around restores; a lost disk while another host lags; 30 s with trainer, coordinator and control store gone; keep-alives; export |
| `probe_limits.py` | Size, encoding, nesting, messages, tools and values of a request, and no row past a limit; metadata; 512 open calls |
| `probe_operation.py` | Signals to `up`, and reopening; pauses in a row; chunked, `Expect` and HTTP/1.0 requests |
| `probe_draining.py` | Each step of a drain, for a worker, a node and a group; a signal in a pause; a second signal; the end of `drain_s`, with and without a pause; SIGUSR1; a `prepare` as workers leave |
| `probe_archives.py` | Owed replies, keyed retries, endings, weights and links in a new cluster; flipped, cut and missing files; `name_taken`; saves and loads at once; prune and export; the `archive` setting through a crash |

By hand, from a fresh clone: `scripts/demo` passed, and so did the README's example once `openai` was installed, also over
HTTPS. The commands in `docs/trainer.md` and the `curl` lines in `docs/api.md` worked as written, as did those of
`docs/archives.md` with a directory for the bucket.

## What it found

| Finding | Effect | To see it |
| --- | --- | --- |
| A `prepare` that coincides with a draining worker's departure is refused as `worker_unreachable`, though the manual says that the worker waits for the pause. With idle workers: 20 of 48 within 20 ms of the signal, and 0 of 24 from 100 ms. In 3 of the 20 it was the `commit` that was refused. It is also the one broken case under faults | Safe. The trainer prepares again | `--probes 'idle workers'`. It can fail `'open calls go on'` too |
| A late copy of a `prepare` starts a new pause if its name has had another attempt since. The manual says that the same `request_id` gets its own attempt, even once ended | Safe. Nobody ends that pause before its limit | `--probes 'two trainers'` |
| `drain_s` above `pause_limit_s` is sometimes refused with "commit sooner", which does not name the cause | A misleading message | The same probe, now and then |
| The README's example imports `openai`, which `pip install .` does not bring | `ModuleNotFoundError`, until the README named it | A fresh environment |
| The README links to `docs/performance.md`, which that commit lacks | A dead link, until the page was added | |

An earlier check found five more. Each has a probe, and the product now does what the manual says:

| Earlier finding | Now |
| --- | --- |
| A client that read a whole reply on a reused connection and then reset was `abandoned` (4 of 4), which broke the first promise | Not seen in 4 resets a run. The manual admits it for under 1% of them |
| A held call's client that goes silent just before the commit is in doubt, and refuses it | Documented, and `on_doubt="cancel"` lets the checkpoint commit |
| An in-doubt call that the trainer abandoned or cancelled can still become `delivered` | Documented |
| A lone surrogate in `metadata` gets 400 | Documented |
| `abort` of a refused checkpoint answers 200 | Documented |

The checker was once wrong itself. It reported a `delivered` row whose reply seemed to arrive after the commit. A
two-socket test showed that a FIN gives its own time to data that is still unread, so a reply read with its FIN now has a
range of times.

## Not checked

A killed process keeps its page cache, so a missing `fsync` would pass. Nor does this cover partitions, clock skew,
proxies, full scale, S3, a worker's memory limits, certificates that should be refused, token-in mode, routed experts,
Parquet's contents, the Python client beyond the README's example, or real engines. Its checkpoints are small, so a fault
meets a save or a load that has few files. A run draws only some of the 160 pairs of fault and phase; `--faults REGEX`
picks them.
