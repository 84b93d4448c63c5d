# Checking the promises from outside

The drill and the simulator were written beside the product, and could share its misreadings. So `tests/independent` was
written from the manual alone, without reading the source. It has its own model server, raw-socket agents and trainer.

    PATH=.tools/bin:$PATH .venv/bin/python -m tests.independent \
        --seed 1 --duration 180 --control etcd --rollbook .venv/bin/rollbook

It prints `kept`, `BROKEN` or `untried` for each check, with counts, and exits 1 on any violation. It then keeps the logs
and `record.json`, which `--recheck` judges again. The seed fixes the faults and the agents' choices, but not the timing.
Don't edit the source during a run: restarted processes load it afresh.

## How it knows

- **When a reply arrived** is the client kernel's timestamp, so a starved checker cannot move it into or out of a pause.
- **What a leaving client got** is known exactly for resets and silence: a socket filter drops all packets first, and
  then the buffer is read. A plain `close()` outside a pause can race with a reply, so that one call may go either way.
- **Which generation a row holds** is numbered in its first logprob. This tells apart replies with equal text.
- **Each check can fail.** Every run plants up to 20 violations in copies of its own record, and fails if one is missed.

Each round has one of 13 faults at one of 8 phases, in seeded order. Workers, keepers, hosts and the control store are
killed or frozen; a host returns with its disk whole, old or empty; or all hosts die at once, and one may lose its disk.
The phases are before and in `prepare`, the pause, in and after `commit`, in `abort`, and in and after `restore`. Runs of
120 s or more also have a trainer that dies in a pause, and a host that stays dead until a checkpoint commits.

## Promises under faults

| Promise | Check | Cases |
| --- | --- | --- |
| A checkpoint has every call delivered before the close | Against each receipt, and what the timeline inherited | 385,779 |
| It has every held call whose client stayed | For calls whose worker had nothing generating before the commit | 871 |
| It has no abandoned, carried or later call | Each row needs a receipt at the right time for its kind | 193,931 |
| It never changes; counts and rollouts agree | Listed again after all restores and a full restart | 32,629 |
| A pause is silent, and admits nothing | Arrival times at clients and at the model | 441 |
| A received reply survives | In the ledger before each restore, and after a full restart | 67,796 |
| Tokens are the model's; an id is unique; no aborted generation | Against the model's own record | 547,562 |
| `delivered` and `owed` mean what they say | Against receipts and checkpoints | 38,931 |
| A restore shows the checkpoint, and nothing else returns | Rows, links, replays and samples | 109,662 |
| A restored agent gets its held reply | Agents are rewound to the pause | 381 |
| A continuation links to its call | `verified`, unless the model gave equal replies | 93,596 |
| A link is never wrong | Against the id that the agent really continued | 117,627 |
| A worker lost in a pause refuses it | Against the times of faults | 17 |
| No call waits over 30 s | To the model or an error; time on a frozen worker is not counted | 67,901 |
| Errors are 503 with `Retry-After`, or a 410 with a cause | Every answer that is not a reply | 2,357 |
| The cluster recovers | Health, replies and a commit after each fault | 144 |
| Samples are longest runs, and train on each token once | Recomputed from the rows | 319,067 |
| Rows have the weight version in force | Against the trainer's changes and restores | 117,627 |

The cases are from 11 runs on both control stores, with 3 or 5 hosts: 67,901 requests, 144 faults, 292 committed
checkpoints and 53 restores. A row counts once for each listing that it is in.
None had a violation. Most runs shared a 32-core machine at load averages of 60 to 290.

## Promises staged one by one

`--only api` drives a quiet cluster through 363 expectations, all met in the last run.

| File | Promises |
| --- | --- |
| `probe_calls.py` | `cluster.json`, keys and ids; what goes upstream; 4xx, 5xx and aborts; what keeps a link; the table of repeats; no reply with one copy; three dialects and `previous_response_id` |
| `probe_control.py` | Every control request and its repeat; `busy`, `epoch`, `pause_limit_s`, `drain_s`, `on_doubt`; metadata; each fate in a pause and after a restore; ack, abandon, cancel and finish; superseded samples, endings and weights |
| `probe_edges.py` | A reset after a whole reply; fenced workers that wake; stragglers in a pause; repeats around restores; a lost disk while another host lags; 30 s with trainer, coordinator and control store gone; keep-alives; export |
| `probe_operation.py` | Signals to `up`, and reopening; pauses in a row; chunked, `Expect` and HTTP/1.0 requests |

## What it found

| Finding | Status when found |
| --- | --- |
| A client that read a whole reply on a reused connection and then reset was `abandoned`, and the checkpoint lacked it (4 of 4) | Broke the first promise. With the later source it is `delivered` |
| A held call's client that goes silent just before the commit is in doubt, and refuses it; after 2 s or 5 s it is abandoned | Safe, but only `docs/proxies.md` said so |
| An in-doubt call that the trainer abandoned or cancelled can still become `delivered` | The manual said that only of calls cut off |
| `drain_s` above `pause_limit_s` holds agents for the whole limit, and is refused with "commit sooner" | Misleading message |
| A lone surrogate in `metadata` gets 400 | The manual said "any JSON" |
| `abort` of a refused checkpoint answers 200 | The manual said 409 |

The probes for the second and fifth at first demanded the manual's outcome. They now accept either safe one.

One more run reported a `delivered` row whose reply seemed to arrive after the commit. The checker was wrong. The stamp
was 41 ms later than the kill of every host, and a two-socket test showed that a FIN gives its own time to data that is
still unread. A reply read with its FIN now has a range of times, and that seed passes. Earlier runs were thrown away
because the source changed under them.

## Not checked

A killed process keeps its page cache, so a missing `fsync` would pass. Nor does this cover partitions, clock skew,
proxies, full scale, token-in mode, routed experts, Parquet, the Python client or real engines. A run draws only some of
the 104 pairs of fault and phase; `--faults REGEX` picks them.
