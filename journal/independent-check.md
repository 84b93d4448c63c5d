# Checking the promises from outside

The drill and the simulator were written beside the product, and could share its misreadings. So `tests/independent` was
written from the manual alone, without reading the source. It has its own model server, raw-socket agents and trainer.

    PATH=.tools/bin:$PATH .venv/bin/python -m tests.independent \
        --seed 1 --duration 180 --control etcd --rollbook .venv/bin/rollbook

It prints `kept`, `BROKEN` or `untried` for each check, with counts, and exits 1 on any violation. It then keeps the logs
and `record.json`, which `--recheck` judges again. The seed fixes the faults and the agents' choices, but not the timing.
Restarted processes load the source afresh, so put a copy on `PYTHONPATH` if you will edit it meanwhile.

[The latest round](#the-record-at-0f92399e) is last. The results before it are for commit `9d81ac4`, unless they name another. None of the five promises was broken, and all four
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

## Deleting, compacting and changing hosts

The storage engine and replication were rewritten after `9d81ac4`, so the promises were listed afresh from the manual.
`python -m tests.independent.everything [SEED]` runs the old and the new parts side by side.

`--only churn` plays the same faults while a thread reads and deletes rollouts as they end, the trainer keeps its last three
checkpoints, and a host is always being added or drained. Each turn carries 160 KB of noise, so that segments roll. One rollout in ten is
spared, so that compaction has to move rows. Disks come back from copies taken during the run, or empty.

Two designs were possible. Excusing deleted rollouts from the five promises would have left nine calls in ten unchecked. So the
deleter records each rollout's rows and samples just before it goes, and the old checks judge those. Only one check gained an
excuse: a checkpoint may lack a rollout, whole, if its deletion was asked for before `prepare` answered.

| Promise | Check |
| --- | --- |
| A deletion is obeyed, also twice; later calls and a late copy get 410 | Every answer. Deletions also race each restore |
| A deleted rollout is in no listing, ending or later checkpoint | Also after a full restart |
| It stays in the checkpoint of its pause, and a restore brings it back | Against receipts, and that checkpoint's rows |
| `keep_last` keeps the last N; the rest get 404 | Against the trainer's own list. The restored checkpoint is often deleted |
| Segments are dropped, and the disk comes back | From the files: 18 MiB for each copy at most, once all is deleted |
| `explain` agrees with the rows, and returns the noise intact | Ten calls after each commit |
| A change of hosts ends even, and with no fault fails no call | `/v1/hosts`, and every call in one addition and one drain |
| `rollbook verify` finds nothing | After the faults, and after deleting everything |

| File | Staged promises |
| --- | --- |
| `probe_retention.py` | Each reason for keeping; dry runs; deletions in a pause and in two timelines; names used again; a restore that races a deletion; `not_saved`; live-first loading through a damaged file and a crash; a dead host replaced |
| `probe_disks.py` | A quota, and a real 320 MiB tmpfs in a user namespace, filled by calls and then by another program; `verify` on flipped, cut and missing segments, on one copy and on all |
| `older.py` | A directory and an archive written by `09acfcb`: read, refilled from, restored, continued and loaded. The test suite keeps a copy of those files |

Six churn runs from `b6f334c` to `1497a5f`, three on each store and one with TLS, broke no case: 45,133 requests, 76 faults,
3,339 deleted rollouts, 52 changes of hosts and 925 dropped segment files. Each run plants 42 to 45 violations. At `1497a5f` the
whole command took 5 min 42 s on a busy 32-core machine, and the probes met all 1,321 expectations.

| Finding | Now |
| --- | --- |
| A rollout deleted in two timelines took calls again once the first was restored | Fixed in `3f0e92b`, and a test |
| A cluster loaded from an archive serves calls to a rollout that the first had deleted | Documented |
| The soak passed any steady growth of up to 20% in a run, such as its own documented disk | It fails two rising quarters in a row |

A run of the older faults (seed 42) reported three superseded calls as trained on. Each had been quoted by a call that was held in
one checkpoint, and that later ones lacked. The check now counts a quote from before the close, if the ledger listed the link.

Those three also seemed to be childless and yet not replayed, but that was a misreading of the record. They were repeated only
in the timeline restored from the first checkpoint, where each had its held child, so the table of repeats rules out a replay. The agents
had been put back too far, so the children stayed owed and were then abandoned. No repeat followed the later restores. A probe
now stages both cases: a new call while the checkpoint holds the child, and a replay after restoring one that omits it.

The checker was wrong twice more. It expected `explain` to give a call's whole history, and it gives the turns after the parent, as
the manual now says. And one planted violation went unnoticed: a reply of a rollout cancelled for doubt was excused if its worker
failed at any later time. Now the failure must come within 5 s of the reply, and the plant avoids excused rows.
Compaction is brief, so only 35 of the 76 faults struck within 3 s of a dropped segment, and it is not known how many struck inside the act.

## A repeat by someone else

`python -m tests.independent.everything 7310` ran once at `0b9e100`, in 5 min 46 s on a busy 32-core machine. **It exited 1**, for
one expectation of one probe. No case of the five promises was broken.

| Part | Requests | Faults | Committed | Restores | Violations | Plants noticed |
| --- | --- | --- | --- | --- | --- | --- |
| Churn, SQLite | 8,620 | 15 | 43 | 2 | 0 | 46 of 46 |
| Churn, etcd | 7,798 | 14 | 39 | 3 | 0 | 46 of 46 |
| Faults, etcd with TLS | 4,090 | 12 | 23 | 7, of which 2 were moves | 0 | 25 of 25 |

The churn also froze a host 39 times to copy its disk, deleted 1,109 rollouts, changed hosts 17 times and dropped 280 segment files.
The older directory and archive opened. The probes met 1,337 of 1,338 expectations.

The one that failed flips the middle byte of a segment on all three copies, and expects `rollbook verify` to name a rollout that lost
a row. It reported the damage and exited 1, but named none, and every row still read back whole. The probe was wrong: that segment has twelve
equal rows, so its middle lies at the small frames between two of them. A segment made the same way had its middle at 9,447,567, and the
damage was reported at 9,447,407. The probe now flips a byte of the first row, and expects the same. It then met its 141
expectations, in one run by itself. The whole check was not repeated.

From a clean clone of that commit, `scripts/demo` passed in 34 s, and the README's example ran as written in a new virtual environment.
`scripts/test` was not run. The README did not say that `rollbook explain` needs `--dir`, or that the status page asks for the token. It does now.

## What it found earlier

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
Parquet's contents, the Python client beyond `follow` and the README's example, or real engines. Its checkpoints are small, so a fault
meets a save or a load that has few files. A run draws only some of the 160 pairs of fault and phase; `--faults REGEX`
picks them.

A second reader compared the manual with the checks, and found these promises untested here. Other tests may cover them.

| Page | Untested |
| --- | --- |
| Promises | A host that is cut off. That a one-host cluster says that it has one copy. That a call quoted only by a discarded call is still trained on: the check allows either |
| Retention | The reason `sending`. That a deleted id is free after 1,000 more rollouts. That a reused name stays `not_saved` |
| Archives | The default of 50,000 calls for live-first. That saves share files, and their mode. `prune --drop`, a prune during a save, and `--keep` with a file missing. Repair by saving again |
| Hosts | Rebuilding after `rebuild_after_s`. `add` ending a drain. That a crowded host gets no copies. The pace of moves. Growing from one etcd member to three. Your own etcd. `rollbook init` |
| Failures | `rollbook recover`, `checkpoint_lost` and two lost etcd disks. An old control store. A failed, stuck or slow disk. Damage that a keeper finds by itself. `verify` on a bad index, copies that differ or a bad digest, and its pace |

## The whole check, after the probe was re-aimed

At `3b2d6f4`, seed 8421 ran once and exited 0: 21,007 requests, 45 faults (not counting freezes to copy a disk), 1,328 of 1,328 expectations met, no violations, and 116 of 116 plants noticed.
The `verify` probe is as strict as before: its expectations are unchanged, and its flip, 512 KiB into the segment, lies well inside the first row, a request of 2 MiB.
It no longer meets damage between rows on all three copies, which it had met only by chance.

## Overload, overtaking and a shorter barrier

The promises were listed again from the manual, by a reader who had written none of the product. The source was read only to explain a failure.
The last column shows that a probe can fail: it is the result on `85cd057`, from before these changes.

| Promise | Check | Before |
| --- | --- | --- |
| A crowd costs only time, and a checkpoint in it is exact | `probe_crowds.py`: 900 first calls of 1 MiB, with one client in five leaving in the pause. No worker restarts and no term changes | Passed, so it shows little |
| The same when CPU is short | That crowd with the whole cluster on one core | Refused the checkpoint, and left calls in doubt |
| `ledger_busy`, and 30 s to the model or an error | Keepers run for 5 ms in every 150 | Not run |
| A first start with many workers | 45 workers on one core, on etcd | Not ready in 120 s |
| A late try ends no retry, and adds no row | `probe_overtaking.py`: uploads that lack their last byte, in each dialect and each state of the retry; reused keys; counts through a restart and a restore | 3 of 4 probes failed |
| Samples in batches | `probe_batches.py`: order, states, 100 long ids, the bound on tokens, and a follower whose worker dies | Not run |
| A shorter barrier loses nothing | `probe_barrier.py`: every host killed as a commit is answered, and one disk lost; a model server that drops idle connections in the pause. `stall` against the trainer's clock | Not run |
| Older directories and archives open | `older.py`, also on etcd with the programs of `09acfcb` and `85cd057`: 150 of 150 expectations each | |

By hand, a host of this release got no part in a 0.1.0 cluster, and a 0.1.0 host would not start on this release's settings.

| Commit | Seed | Requests | Faults | Committed | Restores | Expectations met | Plants noticed | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `1d9dc77`, with the earlier checks | 51840 | 17,623 | 27 | 72 | 11 | 1,328 of 1,328 | 111 of 112 | **Failed**: the disk, below |
| `caa6a70` | 62950 | 20,599 | 34 | 84 | 9 | 2,972 of 2,972 | 126 of 126 | Passed |
| `4b782e1`, only kills and freezes around `prepare` and `commit` | 70311, 70312 | 67,901 | 35 | 80 | 2 | | 48 of 48 | Passed |
| **`498cab7`**, whose source is that of `4b782e1` | **84170** | 16,608 | 32 | 82 | 13 | 4,181 of 4,181 | 126 of 126 | **Passed** |

No case of the five promises was broken. Requests and faults leave out the probes, and the freezes to copy a disk. Of the last run's expectations, 2,574 are the
crowds', about one for each call. It took ten minutes on 32 cores with a load of 20 to 46.

| Finding | Now |
| --- | --- |
| A copy had 19 MiB, where 18 is allowed, 30 s after everything was deleted. Rollouts that a restore had discarded never ended, so they were freed only after 120 s idle. Staged alone, 225 MiB a host stayed for 104 s. Earlier runs had passed within the slack of one segment | Fixed, and staged in `probe_disks.py`. The one missed plant spoils that same case, which was already broken |
| `GET /v1/samples?rollouts=` gave a plain-text 400 for 100 ids of 82 characters | Fixed |
| `ledger_busy` leaves a row, and agents can get `ledger_unavailable`. The manual said neither | Documented |

The checker was wrong three times.

- It accepted any 410 `call_abandoned`, so it could not have seen a late try end its retry. A 410 now needs an ending, or a marked retry that counts no lower.
  An `overtaken` needs a try that counts higher.
- `everything` chose the test of older directories by a name that had since changed, so that part ran nothing.
- The crowd on one core saw shard 0 change its term in 2 of 4 runs. In the one whose logs were kept, its home had been slow to start, and took the lead
  5.8 s later. The probe had noted the terms before that. It now waits for even leads, and still allows no change. Four runs since have had none.

With keepers that slow, a `prepare` takes 2 to 9 s, and 2 of 6 were refused, once as `ledger_unavailable` and once as `worker_unreachable`. The probe allows that, so
the whole runs did not judge a checkpoint there; the other four were exact. The cause of the second refusal is unknown: its logs were gone, and three more runs did not repeat it.
The longest wait in those six was 27.2 s.

Besides [the earlier list](#not-checked), these are not checked.

| Promise | Why |
| --- | --- |
| A checkpoint syncs all that it rests on | A killed process keeps its page cache |
| `worker_busy` after 20 s unparsed; small rows passing large ones; the 2, 12 and 22 s of `ledger_busy` | No crowd here reached the first, and a client cannot tell which wait it is in. Only the 30 s is judged |
| The length of the stall, a commit not waiting for a frozen sandbox, and the other figures | They need a quiet machine, and are the benchmarks' |
| Tokenising stops no other call | The model server here has no token-in mode |
| An abandoned id with no call is forgotten | It takes 1,000 more rollouts on its shard |

## The whole check at 2ec7ae1

A reader who had written neither the product nor the checks ran `python -m tests.independent.everything 93517` once, unchanged. **It exited 0**,
after 9 min 25 s on a shared 32-core machine. No case of any promise was broken.

| Part | Requests | Faults | Committed | Restores | Plants noticed |
| --- | --- | --- | --- | --- | --- |
| Churn, SQLite | 7,543 | 14 | 43 | 2 | 49 of 49 |
| Churn, etcd | 8,992 | 10 | 30 | 3 | 49 of 49 |
| Faults, etcd with TLS | 4,491 | 13 | 29 | 4, of which 2 were moves | 28 of 28 |
| All | 21,026 | 37 | 102 | 9 | 126 of 126 |

Faults leave out the freezes to copy a disk. The probes met 4,770 of 4,770 expectations, 3,161 of them the crowds'. Both older directories opened.
The checkpoint with slow keepers committed this time, and was exact. One copy ended at 18 MiB, which is just the limit.

### Promises that are new since 498cab7

The five promises are unchanged. These statements are new in the manual, and are not checked from outside. Other tests may cover them.

| Page | Unchecked |
| --- | --- |
| Retention | That `discarded_history` lasts while any checkpoint from before the restore is kept, and that the agent is then served as `unresolved`. The probes ask only for the 410, with nothing deleted |
| API | `pause_limit` for a commit that is undecided 30 s after the reopening. `ledger_unavailable` for a slow shard: the probe allows any refusal |
| Trainer | That `follow` gives at most 32 more after a restore, and then raises `TimelineEnded` |
| Agents | 500 `internal_error`. The checks count any 500 as broken |
| Monitoring, engines | The log line for a slow snapshot. One idle connection for each queued call: only dropping them is staged |
| Changelog | That this release's `follow` gets a 400 from 0.1.0 |

Nor does a probe stage the three fixes since then: a mend across segments, a keeper that restarts during `verify`, and a large row's withdrawn offer.
Older than these, and missing from the lists above: the status page, metrics, `rollbook doctor` and the examples in `deploy/`.

### The simulator's changed checks

Eight of the seeds that raised false alarms were run again, two for each cause. All fail at `498cab7`, and pass on the same product with the simulator of `2ec7ae1`.

| Change | Was the old check wrong? | Is the new one as strict otherwise? |
| --- | --- | --- |
| `4e65524`, a forgotten call | Yes, by the rule that the product and the oracle both stated. But the reference had promised the 410 with no end, so the manual was narrowed too | Yes. A plant shows it for five orders of deletion |
| `2ec7ae1`, restores from the control store | Yes. The restore had taken effect | Yes. It is the same rule, known sooner |
| `2ec7ae1`, an inherited deletion | Yes | **Not quite.** `given_up` also excuses a reply that the restored checkpoint holds, if its id was deleted and used again. That row is live. `moves` and `durable` both use this |
| `2ec7ae1`, the limit for a move | Yes. The seed's own pace needed 89.4 of the 90 s | It is longer only if that pace needs over 60 s |
| `2ec7ae1`, the limit after a bad disk | Arguably. It timed two recoveries as one | No. Each has the old limit, so together they may take twice as long. A stall still fails |

One gap is older. After a restore, `may_be_forgotten` excuses a forgotten call once the restored checkpoint is deleted, though the manual asks for every earlier one.
With `a` and `b` committed, `b` restored and then deleted, the product answered 410, but a plant that forgets went unnoticed.

A copy of the oracle with both gaps closed passed seeds 0 to 2,500, and six of the seeds that had raised alarms. None of them reached the live row's case. The first gap has since been closed, and the older one remains.

### The changes to this check since 85cd057

By reading, none loosens an earlier check. Waiting for even leads is a fair precondition: the probe still allows no change of term. But only one of the two
failures that led to it was traced. Two of the new checks are weaker than they sound.

- A 410 `call_abandoned` is excused if its rollout ends at any time, in any timeline, even by a later `finish`. So under faults, a late try that ends its retry
  shows only in a rollout that never ends. The plant picks such a rollout. `probe_overtaking.py` checks it exactly.
- With slow keepers, a refusal for any reason passes, and then that checkpoint is not judged.

## The sixth promise

Until this round the check counted a reply as received once the client's kernel had it. That is the product's own
witness, so the check could not see a reply that no process read. It now judges samples in two ways.

- **Under faults**, agents are also stopped or frozen with a reply unread, reset as they read, sample twice at once, and rerun a tool after a
  restore. An ended rollout may train only on what is in its process's memory, which a restore takes back to the snapshot.
- **Stories** (`--only stories`) do one random thing at a time in each of 120 rollouts, through eight checkpoints, four restores, a crash, the loss of each disk and a move
  to a new cluster. Races blur the order of events under faults, but here it is known. So `evidence.py`, which restates the manual's rules, says
  exactly which proof or reason each call must have. The process's memory is judged as well, since a rule can itself be wrong. With `--hurried`,
  segments are tiny and idle rollouts leave memory at once, so the evidence must survive snapshots and the index.

Thirteen forged stories and four more forged records show that these checks can fail. So does `0f3e9b8`, which fails the probes of a dead worker's kernel, keyless retries,
best-of-8, an unread reply, an older snapshot, and a request that waited through a restore.

### What it found

| Steps | What was wrong | Outcome |
| --- | --- | --- |
| A request had two replies. An older snapshot's agent repeats it, and is replayed the childless one | The other reply's branch was trained on, though the agent lacked it | Fixed |
| A directory of an earlier release has a shelved rollout whose only call is owed | New checkpoints did not list it to resume | Fixed |
| A request names an ended timeline in its query and the present one in its body | It was obeyed | Fixed: it gets a 400 |
| A frozen agent is restored, reruns its tool, and at once prunes or summarises its history | Its unread reply is trained on, with the proof `socket` | **Remains**, and the manual lists it as unknowable. After a summary it is. A pruned request still ends in the same reply, so that case could be told |
| An older snapshot's agent is replayed a reply that the replaced agent had quoted, does not read it, and asks again | Both replies are trained on | **Remains.** It follows the rule that a replay keeps a call, and the manual does not list it |

The stories excuse those last two, and the cases in [the manual's list](../docs/promises.md#what-nobody-can-know).

### Checks that changed with the rules

| Was | Is |
| --- | --- |
| A keyless try that is replaced gets 410, and a retry with the same count replaces or replays it | It gets 503 `call_replaced`, and only a higher count does. With a key it is still 410 |
| A count of 0 beside an open retry is a second sample | It is `overtaken`. Once the retry is answered, a late try is a second sample that is not trained on |
| A silent client's doubt may refuse a checkpoint | Only a lost worker's may. A reply that a client got is a row, or unconfirmed if that client reset or its worker was struck |
| Every request has a call that is trained on | Unless the record gives grounds for `unproven` or `left_behind` |
| An older directory gives the same samples and rollouts | Less a cancelled rollout's unproven reply, and with a rollout whose only call is owed |

### Results

They are from a machine whose load was 50 to 70 on 32 cores. `everything` ran at `c0e399b` on six of them in 17 minutes. Nine of its 13 parts passed, and what failed was run again after its cause was fixed.

| Part | Result |
| --- | --- |
| Faults with etcd and TLS, and churn with each store | 13,059 attempts and 62 committed checkpoints, with no violation |
| Stories, twice | 9,325 checks of a trained call against its process's memory, and 123,959 verdicts against the rules, with no violation |
| A directory and an archive of `0f3e9b8` | They open whole with SQLite and with etcd, including a checkpoint whose samples that release cannot read |
| Hung and dead model servers, the 410s after compaction and the loss of each disk, and 37 MB of metadata | No violation |

Two faults of the check itself showed under that load. It took the kernel's count of dropped packets as a sign that a reply had been sent, but a keep-alive probe
counts too, so 25 stories went wrong in one run and another run crashed. And the probe of best-of-8 gave its generations 0.5 s, and once got seven replies for eight clients.
That fits a retry that came after a twin was answered, which the manual allows. It now holds the generations until all eight are open.

Not checked from outside in this round: network cuts, real engines, proxies, what a span says of its sampling, and the cost of many large checkpoints.

### Two workers, two answers

At `2691248`, 12 of the 13 parts passed. In the other, `GET /v1/engines` called a model server hung, and `rollbook status` then exited with 0. Each worker answered from
what the watcher had last told it, up to a second before, and the two requests had met different workers. Both now ask the watcher. Our first fix only reported its verdict, and a
cluster test caught a worker that called a server well and still avoided it. So the worker also adopts what it reports.
All 13 parts then passed at `0a1fbc8`, and again at `e78eb13`, after the round's last fix.

## Rolls, adoption and aborts

This round is about what came after `e49a543`. Its checks were written from the manual. The one piece of source that was read first is what a worker asks an engine after
an abort, since the model server had to answer that.

    python -m tests.independent --only rolls --duration 150 --workers 4 --agents 32 --control etcd --cuts

Each rollout is a sandbox that is frozen and copied in its own hold, or in a pause. About half of the snapshots drop its connections, by a reset or silently. It then retries, asks twice at once,
asks something else, or is abandoned by the trainer. Half of the rollouts send token ids. Three model servers generate one token at a time, are aborted about once a second, and are
swapped with `PUT /v1/engines`. Every logprob numbers the piece of generation that it came from, so a row shows whose tokens it has. Snapshots fail and come late, and rollouts go in `without`.

A round has one fault in `open`, `hold`, the snapshot, `release`, `commit`, a pause or a restore. Beside the earlier faults, one keeper of a host's three is killed or frozen, and with `--cuts` a host's peer
ports are blocked. Before each restore the trainer dies with every rollout held, so the restored agents repeat requests whose generations are still waiting. Some restores are
from an archive, into a cluster with another number of workers. `probe_rolling.py` stages what random play seldom meets, and runs the OpenAI SDK with the agents' HTTP client through a killed and a frozen host.
Each run plants 26 violations in its own record, at least one for each check, and none was missed.

### What it found

- **A roll could train on a reply that its restored agent lacked.** The reply was unread in the kernel at the snapshot. The sandbox then ran again, as it must before its release, and quoted it. That quote
  counted in the checkpoint, so the reply was never left behind. A pause did not have this fault. The simulator and the drill had been taught the same rule as the shard, so they agreed with it. A cut now
  moves the quotes and acks of its hold to the next epoch, and the simulator demands that.
- **Compaction can fill a very small disk. This is not fixed.** A disk of 320 MiB was `full`, with 29 MiB left, when its checkpoint was deleted. It ran out 1.4 s later, and that host's keeper then stopped at each start for
  lack of room. The likely cause is that six shards each copied the live third of a 16 MiB segment before any was dropped, so the default reserve of 10% is too small below about 1 GiB. Compaction has not changed since `e49a543`.
- **A first prompt of token ids that differs after a restore is `unresolved`,** so the unread reply to the old one is not left behind, as a chat root would be. The contract's rule is kept. Taking every such call for a root would
  drop real turns of a loop that encodes its text again. So the manual now lists it under what nobody can know, and the agents here no longer do it.

Four expectations of the check itself were wrong. The stories and the table of repeats did not know of adoption. And the stories' model let a replay lower a call's retry count, and let an owed call match at any count after
it had been replayed. It also let an unconfirmed call keep its key after an equal request had discarded it. Each showed once in over 12,000 answers, and the model now follows the manual.

### The tests that had changed

| Change | Is it as strict? |
| --- | --- |
| The oracle's window for a held reply, `294699b` | Yes. It excuses only a send after its own worker's reopening, where it used to excuse any that overlapped a pause |
| The symptom in `test_reach.py`, `2bdeb97` | Yes. The same plant is caught by the assertion before, and the script is unchanged |
| `test_weights.py` | Yes. It encoded starting again, and now asserts each version's exact range |
| `tests/wire/corpus.py` | Against 0.2.0 yes, with the same digest. But the comparison with and without the scanner had lost prefills' rows and the new parts of a fingerprint. It has them again |
| The standing jam, `7b9ab07` | No. After it failed, with 87 calls served where it needed over 90, it came to accept one served call among the late arrivals. The old bound is back beside the new one, and both hold on 8 seeds of 8. They are measured from 40 s and not 30 s, so recovery from the first backlog by 30 s is no longer demanded |
| The credits' shares, and the `swamped` script | Yes. The shares follow the new limit. A request that fails now counts as swamped, which fails the real code too |
| The drill's keyless retry after a later one's answer, `468d929`, and its silent holds | The first is looser, for a case that the manual allows. The second only names what must have been seen when every connection is dropped |
| `stand_ins.py`, and the discarded calls in `test_simulated_ledgers.py` | Yes. One admits two exact nginx names, and the other is still an equality |
| The oracle's and the drill's checks, made rollout by rollout | For pauses, yes. For rolls, the oracle demanded the first fault above, and now forbids it. The drill allows either, and the oracle's check of evictions skips rolls |
| A held reply's 30 s, `966a101`; holds in a loaded roll, `3df2422`; `hold_never_lapses` with no skew | These are new checks. Seeds with a short lapse no longer bound it, but a script and a probe here time the real 28 s |
| The drill's 503 `timeline_ended`, `32ae4d9` | Looser, for an answer that the API documents. It needs a restore and that worker's death, or faults that the drill cannot see. A 410 is judged as before |
| The stories' adoption, `a9804d7` | Stricter. It demands adoption within 10 s, forbids it otherwise, and compares the text |
| `test_nothing_can_load_a_pickle` | It lets two files import `torch`, and adds a search for its loaders in every file |
| The SDKs' timeout in `test_keep_alive.py`, three plants that follow renamed code, and inputs in the doctor's, `init`'s, origins' and translation's tests | Yes. Each follows a changed rule or name, and asserts as much |

### Results

The machine's load was between 12 and 211 on 32 cores. `everything 200` ran at about `e8bc58a` on 12 of them, in 13.5 minutes, of which 5 were the crowds. Fifteen of its 17 parts passed.

| Part | Result |
| --- | --- |
| Rolls, with 4 workers a host and cuts, and with 1 | 4,752 attempts, 17 committed rolls and 8 pauses, with no violation. Of 147 promised adoptions, 74 were of token ids and 129 had been aborted |
| Five earlier runs of rolls, with 30 faults | 25,544 attempts. The only violation was the first prompt of token ids above |
| Faults, churn, the probes, and a directory and an archive of each earlier release | No violation. The small disk did not fill this time |
| Stories, twice | One failed by the model's mistake about a discarded key, and passed once that was corrected |
| Crowds | **A first start with 45 workers on one core was not up within 120 s**, here and in the run before. The other three passed |

Not checked from outside in this round: a host that is cut off in both directions, `dns_name`, SGLang's answers, and tool calls or reasoning across an abort.

The failed start came from having several keepers, whose default number is now also bounded by the host's cores. Side by side, each on one core with etcd and 3 hosts of 15 workers, `0f3e9b8` was up in 35 s, and this commit with `--keepers 1` in 37 s. With its default
of 18 keepers it was not up in 120 s. Each was run once. In the probe's logs, etcd stops answering in time once the keepers begin to take shards over.

### The pass at `6605805`

Fifteen of 17 parts passed, crowds among them.

| Broken | What we found |
| --- | --- |
| A probe's call got 503 `worker_fenced`, just after every `/healthz` had said 200 | The product's. A worker had been frozen for 4 s and dropped. On waking it said that it was healthy before it had heard of that. After so long a stop, `/healthz` now reads the roster first. If the control store does not answer within 1 s it goes by what it knows, since calls go on without that store |
| A roll had a rollout that "began after the opening" | The check's. The restored checkpoint listed that rollout with no call, and its agent asked again 40 ms after the roll had opened. The check counted only rollouts with inherited rows as older. It now counts the listed ones, and the same record passes. A reviewer forged 49 rollouts that did begin later, and it caught each |

### The pass at `01213fb`

Both of those parts kept those promises. Again 15 of 17 passed, and again both failures were a worker's old view of the run.

| Broken | What we found |
| --- | --- |
| `GET /v1/engines` listed the servers from before a change that had been answered | The worker's host was cut off, and a change does not wait for it. The request now reads the control store, and gets a 503 if it cannot |
| A call got 503 `disk_full` after the status had said that there was room | A keeper told its workers of a disk's level only with its next news, up to 0.25 s later. It now tells them at once. A few milliseconds of that lag remain |

## Taking its excuses away

A model that had written none of these checks put them back as strict as the promises.

| It excused | Now |
| --- | --- |
| A 410 in a rollout that ended at any time, and in a roll any `call_abandoned` beside another try | The ending must have begun before the answer, in that timeline or in what it inherited. No retry excuses a 410 |
| A refusal within 0.1 s of a draining worker's exit | A drain may refuse nothing. The probe's 21 prepares, from 0 to 0.5 s after a signal, all commit |
| A pruned history, and an unread replay | Neither. The agents that send token ids also change their first prompt again after a restore |

The stories still excuse [what nothing tells](bugs/unread-reply-that-nothing-tells.md).

Several probes, the stories' model and two checks had not followed changes to the rules, since only the whole check runs them. Each now wants the new answer exactly,
with three exceptions. A client that vanishes just before a commit is either unconfirmed or never sent its reply. A keyed request after a lost replay may get that reply or a new one.
And a restored agent whose keyed try was unanswered need not be replayed the reply to an unmarked one.

## Forks, placement, rows and silent drops

    python -m tests.independent --only forks --duration 150 --agents 48 --control etcd --cuts

This is the record of `lives`, on two model servers with two ranks each. About half of the rollouts are children. Most go on from their fork, and others repeat its request with the
same key or have more of the parent's history. Many wait through checkpoints with no call. Parents are rewound, and deleted once they end. An id that a restore frees is forked again.
The checks were written from the manual. The source was read only to learn what a server must say for its ranks to be counted, and to report a failure. Each check has a forgery that it must notice.

Every record of lives or rolls now compares a row's times, server and usage with what its client and server saw. In `long`, agents also leave a call in silence and go to work.
An `in_call` hold had been allowed for 10 s after that, and now never is.

| Found | Outcome |
| --- | --- |
| An archive with children was saved, and then refused as damaged | Fixed before forks were merged |
| After a load, a checkpoint with children answered `calls_lost` for its samples. The archive was sound | Fixed in `b738fe5f` |
| For about 2 s after a worker started, its calls named no rank | It now names one that the rollout already has. The manual lists the rest |
| A call that takes over saved tokens is timed from its own start, while its usage counts them all | The check allows that only for saved tokens |

The check had faults of its own.

| Fault | Now |
| --- | --- |
| It found keepers by the word `keeper`, which a worker's arguments had come to have too. So a keeper's fault struck its host's workers as well | It strikes keepers alone |
| A long hold excused any wait of that rollout, even a new call's | It excuses only a reply that is ready |
| A forgery masked a quoted reply that was not promised, and went unnoticed | It picks a promised one |
| It expected `taken` for a child of the same call, no link for ids that run past the fork, and `arrived_at` to the millisecond | It follows the manual for the first two. An arrival may be early by 10 ms, since we saw about 4, which fits a kernel's tick |

Not checked from outside: that the chosen server is the least loaded, a rollout whose server is unwell, a child's inherited settings, a prefix that is too large, failures other than a server's 400, and the list and transcript of rollouts.

### Slow keepers beside quick workers

The probe of a slow ledger had slowed the workers too, by the same mistake. It is kept like that. A second probe slows only the keepers, and **it failed**. It was run once at each of two commits.
No call got `ledger_busy`, at `036a680d` or at `8039ac3c`. At the latter, a commit also took over 30 s to be refused, and 14 of 668 clients that stayed got no reply.
They give up after 90 s, and the keepers were slow for about that long. The rows matched the replies in both runs.

The first probe passed once at `8039ac3c`, when its `prepare` was refused. It **failed** the other time, when the pause began: the commit took over 30 s, and 4 clients got no reply.

No row or checkpoint was wrong, and no call waited 30 s for the model. The simulator shows each of the three symptoms, in `tests/sim/test_overload.py`.

| Symptom | Cause | Outcome |
| --- | --- | --- |
| No `ledger_busy` | A queue measured its pace only while calls kept arriving, and dropped the count after a lull of 2 s. These come in waves 4 s apart, so it never had a pace | Fixed. A lull counts if calls waited all through it. In its next run the second probe passed, with 198 refusals |
| A commit refused after 32 and 34 s | The 30 s are each worker's timer, from its reopening. The coordinator then finishes its poll and announces the refusal, both through the slow keepers. It takes 31.1 s in the simulator | A known issue. An earlier deadline would have to come out of the 29 s that a slow reader is given |
| No reply in 90 s | The 600 calls were admitted while the ledger was quick, and a row waits for as long as its leader answers | A known issue. A deadline would throw finished replies away, and their retries would join the same line |

So either probe **can still fail**, on the last two. In one run of each with clients that wait 300 s, all that stayed had their replies, the last after 107 s.

## A retry that loses its adoption

Seeds 8811 and 8812 failed the check of a row's times in three cases, and kept every promise. Each retry had adopted a generation, lost it to a fault, and gone on from the saved tokens.
The check took every piece since the retry's arrival for its own work. Where a fault lies between its arrival and its start, the check now counts from the start. Both records then pass, and every forgery is still caught.

That caught fewer late starts. So the excuse now also needs a piece from before the retry's arrival, and no start may fall inside a piece.
We moved the start of each retry in those two records, and counted the rows caught:

| Later by | Rows | With no excuse | With the first excuse | Now |
| --- | --- | --- | --- | --- |
| 0.02 s | 1,481 | 883 | 782 | 1,409 |
| 0.3 s | 1,292 | 747 | 648 | 1,256 |
| 3 s | 807 | 414 | 352 | 722 |

At most 7 in a line are caught only with no excuse. Their starts fall between two pieces beside a fault, just as a lost adoption's does.

## Four more faults of the checks

| Fault | Now | Shown by |
| --- | --- | --- |
| `kept_apart` asked about an unconfirmed reply after its rollout was deleted (seed 9915) | It is read just before the deletion, like the rows. The check gained no excuse | Staged on a cluster, the record said `deleted` before and `unconfirmed` after. A forged `deleted` is caught |
| `must_be_refused` skipped an old child that goes on from its fork point | It wants a 410 once a restore has undone that fork. The record of seed 9915 had no such request, so freed children's old agents now send one | A forgery serves one |
| `explain` could not give the reason `unconfirmed`, which the manual lacked too (seed 31401) | It must give that for the calls that the checkpoint lists so, and may for an ended rollout's | A forgery each way |
| The simulator's oracle lacked [the leniency that stays](proofs.md#what-building-it-showed) | It has that rule | A plant that serves every such quote is caught if the equal reply is missing, a first call's, restored, or already quoted |

In seed 31406, one row's `arrived_at` was 19 ms before its request was sent, where 10 ms is allowed. The next earliest was 4 ms. The cores were heavily oversubscribed.
In seed 31513 one was 12 ms early, and its generation ended 3 ms before its server began. No kernel tick goes into that second time, so the row's whole clock was off.
That fits a worker preempted between reading the date and its loop's clock. The simulator shows the same from a stale date. A worker now takes the greater of two readings, and the check's limit stays.

## Open, from seeds 9909 and 9915

- Two proven replies were masked after a save and a load. `_may_lack_acked_reply` asks whether a row was ever unconfirmed, and `flag_as_of` drops a cleared flag.
  Archives and restores must keep it. Dropping the exception would mask more, and dropping the rule would train wrongly. It is a known issue.

## Redirects, copies and late acknowledgements

The record's agents name no worker in `Host` and pass for no SDK, so none is ever redirected. Five probes now stage what was promised after `9df9051`.
All five fail on that commit, and meet their 57 expectations on `9ed00a6`.

| Probes | What they stage |
| --- | --- |
| `redirects`, three | A redirected call's link and sample in each dialect; held, abandoned, late and owed ones; no redirect around a proxy; what a pass opens |
| `seen: a copy` | A second key goes on from an agent's reply, or shows none, while the first agent starts another thread |
| `seen: a held reply` | A client loses a held reply's packets for 5 s, and another for good |

Not checked from outside: redirects while hosts fail, `"latest"` beside a reply that is being written, the 75 s that a reply may wait to be stored, `base_url`'s shares, and a renamed policy's version.

## A retry whose link had changed

In seed 47310 at `9ed00a6`, one of 19 dropped calls of token ids was generated again. Its agent had left another prompt from the same parent in silence, just before the first try.
That try was `verified`, since the other had no reply yet. The retry was `unresolved`, as a second branch is, and a shard names an orphan only to a request with the same parent.
It cost one generation, and no row was wrong. It is a known issue, and the check still fails on it.

## A trainer that does not wait, growth, histories and jobs

    python -m tests.independent --only early --duration 150 --control etcd
    python -m tests.independent --only growth --hosts 1 --workers 1 --duration 150 --control etcd

`early` plays the faults against a trainer that uses `name_sending`, reopens in batches and sets new weights before its commit is decided. It adds restarts in place and a slow keeper.
`growth` does that amid churn, from one host to three and back. For the older checks the gate has closed once nobody is sending, and a new one judges each rollout from the first answer that leaves it out.

| Probes | What they stage |
| --- | --- |
| `going on` | A silent client keeps a commit undecided, while the trainer does all that it can. Its worker is killed or drained. The control store freezes, or comes back from before the decision |
| `histories` | Requests in pieces after a restore into new workers and a new cluster: a rollout's own history, a discarded one and another rollout's |
| `jobs` | A `Runner` is killed, terminated and preempted, beside a rival and prunes that keep one checkpoint |

| Found | Outcome |
| --- | --- |
| After `wait: false`, a bare repeat on another worker committed with no metadata | [Fixed](going-on.md), with a test |
| If the control store is away for 8 s meanwhile, the first commit ends, and a bare repeat only waits for `pause_limit` | Safe, and open |
| With a ledger that is too slow, clients got no reply | The probe slows the cluster until its `prepare` is answered, which took the slow spell to 106 s, and clients give up after 90 s. With 250 s, all 780 had theirs |
| In that run one call got its 503 after 36 s, from a worker that ran 3% of the time on two cores | Open. At `55e4f30f` it was 35 s |
| In `forks` on two cores, 30 of 5,836 generations named no rank | The check's: it counts a worker's first seconds from its host's start. The 23 that we traced came within 2.3 s of their workers' joining |

`older` and `older_kinds --later` opened what `55e4f30f` and `0bd8f45d` wrote. The latter reports four calls as not trained on, and so it does when `55e4f30f` opens its own data.

## Retired ids, replaced jobs, starved hosts and redirects

    python -m tests.independent --only starved --duration 150 --control etcd --agents 48

A model that wrote none of the product listed what the manual had come to promise since `21e999ba`, and checked each from outside.

| Promise | Check |
| --- | --- |
| No rollout begins under a retired id, and those that the ledger has go on | `retiring`: calls, starts, forks and rewinds, with a dead host, an empty disk, restores, a full restart and a new cluster |
| A load changes nothing that agents see until its restore | `retiring`: a checkpoint of another run, which had retired this run's ids |
| A saved task goes on in any job that restores it | `retiring`, before its first call. `saved`, inside it, from its saved tokens |
| A replaced job's saves stay behind its successor's, and say so | `retiring`: three clusters share an archive, with prunes that keep one checkpoint |
| A commit that nobody waits for outlasts an outage of the control store | `going on`. After 8 s it now committed |
| Shedding, draining and restarting keep all six promises | `starved`, whose agents pass for an SDK and follow redirects. For 15 s a worker, keeper, host or etcd runs 2 to 33% of the time, under one checkpoint after another. No check makes allowances for it |
| A node refuses to start among hosts of another protocol, and touches nothing | By a script, against `21e999ba` under load |

| Found | Outcome |
| --- | --- |
| A load retired the other run's ids in the live run, for good | Fixed in `a8588216`, with a test |
| In a branch, or with a new `keep_rollouts`, a task that had yet to call got 410, and lost its snapshot and a try | The same |
| A replaced job that has pinned its prefix is told `saved`, though no resume takes that checkpoint | By design, and the manual now says so |
| With every worker and keeper running 3% of the time on two cores, a call reached the model after 34.2 s, and 9 of 649 clients that stayed had no answer in 90 s (`8973ec88`) | **This breaks the fifth promise.** It is a known issue. The rows matched the replies |

Fifteen records from `9de8245b` to `7b523329` broke no case, in 117,308 requests and 104 faults. Every probe ran at least once in that span, and only the two bugs and the slow ledger failed any.

`older` met its 210 expectations on what `55e4f30f` and `21e999ba` wrote. `older_kinds --later` met 550 of 554 on each, and fails the same four when `21e999ba` opens its own data:
they want a last reply to be trained on, which nothing has proved. Both ran at `9de8245b` and at `07dccae7`.

There is no rolling upgrade from `21e999ba`, whose protocol is 12. `node --restart` refused and left the processes running, and a new node refused and changed no file.
Every host was then killed under load and started as `9de8245b`. One record spans both releases, with 5,306 requests and 7 faults, and broke no case.

### The record at `07dccae7`

Every part of `everything 70900` but `crowds` and its test of kept older files ran once, two records or up to four sets of probes to each pair of cores. **One of the 28 parts exited 1.**

| Part | Runs | Requests | Faults | Cases broken |
| --- | --- | --- | --- | --- |
| `faults` with TLS, `early`, `starved` | 3 | 16,120 | 16 | 0 |
| `churn`, `growth` | 3 | 15,400 | 36 | 0 |
| `rolls` | 2 | 6,373 | 8 | 0 |
| `long` | 2 | 5,699 | 11 | 5, of one reply |
| `lives`, `mixed`, `forks` | 6 | 67,342 | 40 | 0 |
| All records | 16 | 110,934 | 111 | 5 |

The faults of `churn` and `growth` include the freezes in which a disk is copied. Both runs of `stories` passed, and 102 probes met all 3,502 expectations.

The five cases are the last five tokens of one stream, in seed 70911, on a host that had been slowed. The trainer's change of weights took 6.1 s to be answered, and those tokens were made inside it.
They have no version, and the new one as their `since`. The check allows the new version itself, or the old one as a bound. So the label claims less than one that is allowed, and is not wrong.
The likely cause is that the slow worker got no prompt answer when it asked the server for its version. We did not reproduce that run, and the check is unchanged.
It has since been [traced and fixed](bugs/a-question-at-a-change-of-weights-goes-unanswered.md).

Not checked from outside: separate machines, S3, real engines, real sandboxes at a notice, and the 1,024 ranges that may be retired.

## Sealing by shard, tags and cut pages

A model that wrote none of the product listed what the manual had come to promise since `7ff6d210`, and what had been rebuilt under the old promises.

| Promise | Check |
| --- | --- |
| A checkpoint is exact when each shard seals by itself | That needs one worker for `prepare` and `commit`, which the records' trainer met only by chance. Half of its checkpoints now keep to one |
| A link is never wrong, though a worker knows a long history again by tags | `histories`: 20 swaps of 1 to 8,192 bytes in a history that the worker has read, whole and in pieces |
| A reader that stalls gets each ending once | `batches`: two ranks. Their pages were cut from 9 endings to 4 |
| `Rollbook-Progress` changes nothing that is read | `batches` |
| Under `rollbook exec`, signals are the agent's own, in a container too | `test_exec_signals.py`, and 16 signals by hand |
| A deposed leader follows on; a split's smaller side stands aside; a keyed retry of token ids keeps its link | Only by the records' freezes, cuts and dropped calls. No probe stages them |

| Found | Outcome |
| --- | --- |
| In a container, a real-time signal killed an agent that handled it, and `SIGTSTP` stopped one | New in `16f91313`, and fixed in `e7fcb468` |
| With keepers alone running 3% of the time, 363 calls got `ledger_unavailable` and none `ledger_busy` (`2c896a86`) | It fails its probe, and breaks no promise. In a second run, which passed, all 48 such errors were finished replies. So the slow shard seems to pass for stalled, and its queue is emptied. It is a known issue |
| With workers that slow too, 53 clients had no answer in 90 s | The known issue. No call waited over 28.2 s for the model or an error |

### What had not been run lately

These ran from `7ff6d210` to `6f021861`, on four cores of a busy machine.

| Run | Result |
| --- | --- |
| 30 unchanged mini-swe-agents under CRIU, through a save, a kill, a resume elsewhere, three deaths, a fork and a lost host | 32 of 32 rollouts were exact. The disk had no room for 100 |
| 33 scripts that each showed a bug at `55e4f30f`: archives, adapters, stores, links, a lab's loop, leads and racks | None shows it. Six had to follow a step in the changelog: they name a timeline, or make a rollout's key before they finish it |
| Two more, of slow rounds and stray rollouts | They show nothing, since four cores were overloaded before their faults began |

Not run: those that need a real engine, verl or Slurm, and those for the sandbox recipes that `InSandbox` replaced.

**Two of nine parts failed at `2270244e`, when six at once shared four cores.** The checker, which is also the model server, stalled for up to 7 s at a time.
In `churn` (seed 81101), ten calls waited 31 to 51 s for the model, and seven rows had only a bound for their version. Wherever such a wait ended in a reply, the row shows that the worker had sent the call on within 0.1 s.
In `mixed` (81112), a roll took 26 s after a rack's loss, of which the commit was 0.6 s. The record does not time its holds, so the rest is not traced.
The likely cause is that Linux shares CPU among sessions: each host has its own, and the six checkers had one between them. Later runs gave each checker a session, and no check was changed.

### An overloaded record, which failed

At `185f563d`, eleven parts at once shared eight cores, each with 10 to 26 processes waiting. **Six of the eight records that began so exited 1.** None had a lost or wrong row, link or sample.

| Part and seed | What broke | Trace |
| --- | --- | --- |
| `mixed`, 91212 | Eleven calls waited 34 to 41 s, most for a 503, and their host was not quarantined in 60 s | **This breaks the fifth promise.** All were on the host that the fault lets run a tenth of the time, so it had about 1% of a core or less. It had been evicted as silent, and logged nothing |
| `mixed`, 91213 | A roll took 20 s after a rack's loss | It opened in 1 s. The holds and snapshots took the rest, and the record does not time them |
| `churn`, 91201 | No segment was dropped under load | The disk came back afterwards. The likely cause is that compaction yields to calls |
| `churn`, 91202 | Leads were uneven after four changes of hosts | A keeper logged that it was starved, and rested, as the manual says |
| `faults`, 91203 | One call had no answer for 38 s as all hosts restarted | Probably the checker's. Its agent was waiting for a cancel, and over TLS it sends a request only when it next reads |
| `long`, 91210 | Seven rows' times left out their first pieces, and two holds of 5 s let their replies go after 7 and 8 s | Each of five that we read was a retry that started again from saved tokens, four of them beside a change of leader. The check allows that only beside a fault. The holds were not traced |

Four more, at `d0a11d9c` and a lighter load, passed. So did every probe, on one commit or the other.

### The record at `0f92399e`

Every part of `everything` ran once, at about two cores for each record. The six that had failed kept their seeds, and the others had 92300 and up. **One record and one probe exited 1.**

| Part | Runs | Requests | Faults | Cases broken |
| --- | --- | --- | --- | --- |
| `faults` with TLS, `early`, `starved` | 3 | 17,095 | 24 | 1, by the check's mistake |
| `churn`, `growth` | 3 | 18,463 | 50 | 0 |
| `rolls`, `long` | 4 | 16,662 | 22 | 0 |
| `lives`, `mixed`, `forks` | 6 | 72,310 | 55 | 0 |
| All records | 16 | 124,530 | 151 | 1 |

The faults of `churn` and `growth` include the freezes in which a disk is copied. Both runs of `stories` passed, and all 784 forgeries were noticed. The probes, with `crowds`, met 6,934 of 6,935 expectations. One of them needs SQLite, which `everything` does not give it, and so ran by itself.

**The one case** was a retry that a checkpoint lacked, in seed 91203. Its first try reached the model 7 ms before the `prepare` was sent. The retry reached its worker 37 ms after, was admitted in the next epoch, and adopted that generation.
The check took the generation for the retry's own, since it began after the retry had connected. It now asks for a generation that no earlier try could own. The same record then breaks none of 33 cases, where it broke 1 of 35, and every forgery is still noticed. Two others read that change.

**The one expectation** is that no shard changes its term while 900 large calls meet a cluster on one core. Other parts shared that core. A keeper logged that it was starved, and handed two leads over.
The checkpoint and the replies were exact. The probe is unchanged, and was not run again. It had passed at `2c896a86` and `d0a11d9c`.

| Also at that commit | Result |
| --- | --- |
| Simulator seeds 923,000 to 924,999 | None failed |
| Directories and archives written by `55e4f30f` and by `7ff6d210` | Each met 210 expectations on SQLite, 210 on etcd, and the 554 of `older_kinds`. The kept files of earlier releases opened too |
| The programs of `55e4f30f`'s manual, by its own tests | 34 of 35 pass. The other runs `rollbook simulate`, which has left the wheel |
| A wheel and a git URL, each in a new environment | The README's job ran twice, and `status` and `verify` passed |
| The scripts of stray rollouts, slow rounds and a slow host, on ten cores | None shows its bug. With rounds of 0.2 s, 390 calls a second of 407 went on |

Not checked from outside: separate machines, S3, real engines, and a sync that a disk ignores.
