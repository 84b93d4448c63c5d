# Checking the promises from outside

The drill and the simulator were written beside the product, and could share its misreadings. So `tests/independent` was
written from the manual alone, without reading the source. It has its own model server, raw-socket agents and trainer.

    PATH=.tools/bin:$PATH .venv/bin/python -m tests.independent \
        --seed 1 --duration 180 --control etcd --rollbook .venv/bin/rollbook

It prints `kept`, `BROKEN` or `untried` for each check, with counts, and exits 1 on any violation. It then keeps the logs
and `record.json`, which `--recheck` judges again. The seed fixes the faults and the agents' choices, but not the timing.
Restarted processes load the source afresh, so put a copy on `PYTHONPATH` if you will edit it meanwhile.

The results below are for commit `9d81ac4`, unless they name another. None of the five promises was broken, and all four
runs exited 0. Two [known limits](#known-limits) remain, both in the manual. One misleading message, which now and then made a
whole run exit 1 at `6116253`, did not appear in the one run of its probe.

## How it knows

- **When a reply arrived** is the client kernel's timestamp, so a starved checker cannot move it into or out of a pause.
- **What a leaving client got** is known exactly for resets and silence: a socket filter drops all packets first, and
  then the buffer is read. A plain `close()` outside a pause can race with a reply, so that one call may go either way.
- **Which generation a row holds** is numbered in its first logprob. This tells apart replies with equal text.
- **Each check can fail.** Every run plants up to 24 violations in copies of its own record, and fails if one is missed.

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
| A checkpoint has every call delivered before the close | Against each receipt, and what the timeline inherited | 53,625 |
| It has every held call whose client stayed | For calls whose worker had nothing generating before the commit | 265 |
| It has no abandoned, carried or later call | Each row needs a receipt at the right time for its kind | 25,580 |
| It never changes; counts and rollouts agree | Listed again before a move, or after all restores and a full restart | 4,729 |
| A pause is silent, and admits nothing | Arrival times at clients and at the model | 101 |
| A received reply survives | In the ledger before each restore, and after a full restart | 11,414 |
| Tokens are the model's; an id is unique; no aborted generation | Against the model's own record | 77,274 |
| `delivered` and `owed` mean what they say | Against receipts and checkpoints | 6,342 |
| A restore shows the checkpoint, and nothing else returns | Rows, links, replays and samples | 14,399 |
| A restored agent gets its held reply | Agents are rewound to the pause | 74 |
| A continuation links to its call | `verified`, unless the model gave equal replies | 13,112 |
| A link is never wrong | Against the id that the agent really continued | 16,489 |
| A worker lost in a pause refuses it | Against the times of faults | 5 |
| No call waits over 30 s | To the model or an error; time on a frozen worker is not counted | 11,171 |
| Errors are 503 with `Retry-After`, or a 410 with a cause | Every answer that is not a reply | 414 |
| The cluster recovers | Health, replies and a commit after each fault | 28 |
| SIGTERM fails no call that the model has, refuses a checkpoint only by leaving near its `prepare`, and ends within 70 s | Against the times of signals and exits | 7 |
| A loaded checkpoint equals the saved one, and shows nothing before its restore | Rows with tokens, rollouts, samples and state; `archive verify` | 4,654 |
| Samples are longest runs, and train on each token once | Recomputed from the rows | 44,796 |
| Rows have the weight version in force | Against the trainer's changes and restores | 16,489 |

No case was broken. They are from 3 runs of 120 s, on SQLite (seed 9101), etcd (9102) and etcd with TLS (9103): 11,171
requests, 28 faults (3 of them SIGTERM), 64 committed checkpoints, 9 restores and 3 moves, each with its fault during the save
or the load. The TLS run drew no SIGTERM and no move. A row counts once for each listing that it is in. All 68 planted
violations were noticed. The runs shared 6 cores of a busy machine with the probes below.

## Promises staged one by one

`--only api` drove a quiet cluster on etcd through 582 expectations, once, and all were met. They allow the two known limits.
It was not repeated on SQLite at this commit.

| File | Promises |
| --- | --- |
| `probe_calls.py` | `cluster.json`, keys and ids; what goes upstream; 4xx, 5xx and aborts; what keeps a link; the table of repeats; no reply with one copy; three dialects and `previous_response_id` |
| `probe_control.py` | Every control request and its repeat; `busy`, `epoch`, `request_id`, `pause_limit_s`, `drain_s`, `on_doubt`; metadata; each fate in a pause and after a restore; ack, abandon, cancel and finish; overtaken retries; superseded samples, endings and weights |
| `probe_edges.py` | A reset after a whole reply; fenced workers that wake, with a reply or with a trainer's old request; stragglers in a pause; repeats around restores; a lost disk while another host lags; 30 s with trainer, coordinator and control store gone; keep-alives; export |
| `probe_limits.py` | Size, encoding, nesting, messages, tools and values of a request, and no row past a limit; metadata; 512 open calls |
| `probe_operation.py` | Signals to `up`, and reopening; pauses in a row; chunked, `Expect` and HTTP/1.0 requests |
| `probe_draining.py` | Each step of a drain, for a worker, a node and a group; a signal in a pause; a second signal; the end of `drain_s`, with and without a pause; SIGUSR1; a `prepare` as workers leave |
| `probe_archives.py` | Owed replies, keyed retries, endings, weights and links in a new cluster; flipped, cut and missing files; `name_taken`; saves and loads at once; prune and export; the `archive` setting through a crash |

By hand, from a fresh clone of `b059c8f`, and not repeated since: `scripts/demo` passed, and so did the README's example once `openai` was installed, also over
HTTPS. The commands in `docs/trainer.md` and the `curl` lines in `docs/reference/api.md` worked as written, as did those of
`docs/reference/archives.md` with a directory for the bucket.

## What it found

The runs at `9d81ac4` found nothing new. The findings and figures in this section are from earlier commits.

| Finding | Effect | To see it |
| --- | --- | --- |
| `drain_s` above `pause_limit_s` is sometimes refused with "commit sooner", which does not name the cause (1 of 8 tries) | A misleading message. The refusal and its `reason` are right | `--probes 'two trainers'`, now and then |
| Two general sentences omit the second limit below: "a late copy cannot act a second time" in `docs/reference/api.md`, and "they cannot act twice" in `docs/trainer.md` | Wording. The entry for `request_id` is exact. At `9d81ac4` the first adds "within the limits below"; the second reads "they do not act twice" | |

### Known limits

Both contradicted the manual at `b059c8f`. The behaviour is unchanged, and the manual now states it.

**A worker that leaves within some 100 ms of a `prepare` can refuse that checkpoint**
([Stopping](../docs/operations.md#stopping)). That is safe: the trainer prepares again. With a `prepare` up to 50 ms after
SIGTERM to an idle host, on etcd, 26 of 52 attempts were refused as `worker_unreachable`, 4 of them only at `commit`. The next
attempt committed in all 26. In one other trial it was refused too, probably for the host's second worker: the two exited up
to 0.36 s apart. So the 100 ms count from the leaving, not from the signal.

The checks allow such a refusal only if it names the signalled worker, and that worker may have left between 100 ms before
the `prepare` and 100 ms after its answer. The leaving cannot be seen from outside, so they place it after the signal and the
worker's last reply, and before its exit. A signal well inside a pause must still refuse nothing. See `--probes 'idle workers'`.

**A `request_id` is remembered only until its name is tried again** ([the API](../docs/reference/api.md#checkpoints)). After that, a
late copy of the `prepare` starts a new pause, which nobody ends before its limit. A new name for each attempt avoids it. The
probe requires that the id outlasts its attempt and checkpoints of other names, that a late copy leaves the next attempt
alone, and that the latest id is remembered. See `--probes 'two trainers'`.

### Earlier rounds

At `6116253`, 7 runs with 26,598 requests and 67 faults (28 of them SIGTERM) broke no case. With the probes revised to allow
the two known limits, a whole run met all 578 expectations on SQLite and all 582 on etcd.

At `b059c8f`, 17 runs with 116,173 requests and 219 faults broke none of the five promises. That round found the two limits
and the message above, and two slips in the README, since mended: it did not name `openai`, and it had a dead link.

The first round found five things. Each has a probe, and the product now does what the manual says:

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
