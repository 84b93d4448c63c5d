# Bugs found by the fault matrix

None of those that were fixed broke one of the five promises. Timing on real processes differs from run to run, so a seed makes a race
likely at best.

## In rollbook

### An overtaken retry abandoned the retry that had replaced it

- **Symptom.** A client that was still waiting got 410 `call_abandoned`, on a host that the fault had spared.
- **Cause.** Retries 1 and 2 both waited for a shard's failover, or retry 1 sat in a frozen worker's socket, and they
  reached the leader in the wrong order. The shard knew only that each was a retry, so the later to arrive won.
- **Fix.** The shard keeps the retry count, and refuses a retry that finds an open call with a higher one.
- **Reproduce.** `test_a_retry_that_was_overtaken_leaves_the_later_one_alone` in `tests/core/test_races.py`. It was seen
  in `rollbook drill run empty-disk --control etcd --seed 1`, `freeze-worker` likewise, and `peak-silent --control etcd`.
- **Left open, and [since fixed](overtaking.md).** A first request with an `Idempotency-Key` could still do this to its own retry (seen in
  `stuck-disk --seed 1` and `store-down --control etcd --phase open --seed 1`). Its count of 0 looks the same as an application's own retry with that key, which must win.

### A bit that flipped in a running keeper's log stayed there

- **Symptom.** Five flips of one bit in each of six logs, with each store, and a listing of the whole ledger after each,
  made a keeper notice once. The first version of `bit-rot` had to kill the keeper to get its logs repaired.
- **Cause.** Only a start read every byte. A listing checks only rows, and only the leader's.
- **Fix.** Each keeper reads its logs back, one chunk every 0.25 s. Our first try never wrapped round, since a growing
  log always had more to read. The stricter scenario caught that.
- **Reproduce.** `rollbook drill run bit-rot`, which now waits for each flipped byte to be put right.

### A stuck disk counted as a copy for ever

- **Symptom.** None, which was the trouble: we saw in the code that no status would show it and no copy be rebuilt.
- **Cause.** A follower answers heartbeats whatever its disk does, so that slow is not taken for dead.
- **Fix.** A keeper stops when a write has taken 20 s. It then looks like any other lost copy.
- **Reproduce.** `rollbook drill run stuck-disk`, which now waits for the status to name the host.

### The status did not say why the control store was unavailable

- **Symptom.** A store put back from an old copy showed only as `unavailable`.
- **Fix.** `control_problem` carries the reason, and `silent_hosts` names keepers that do not answer.
- **Reproduce.** `rollbook drill run old-store`.

### The client's last word on an outage was its own timeout

- **Symptom.** With etcd's quorum lost, `prepare` reported only `it did not answer in time` for the surviving worker.
- **Cause.** The attempt that the deadline cut short overwrote whatever that worker had answered before.
- **Fix.** The earlier answer is kept.
- **Reproduce.** The line `A prepare gets` of `rollbook drill run two-hosts --control etcd`.

## The checker took a late call for a ready one

- **Symptom.** `rollbook drill run peak-silent --control etcd` reported `missing` for two calls, before any fault, at a
  load near 100. They were sent at 5.4 and 5.5 s with generations of 1.6 and 1.4 s, and answered at 22.9 and 22.7 s. The
  commit was sent at 21.54 s.
- **Evidence.** A reply that is ready and wrongly left out leaves at the reopening, whatever its generation. These did not.
  Eleven absent calls sent from 5.4 to 6.3 s, on nine workers, had generations of 0.4 to 14.7 s, and each arrived exactly
  its generation after a moment between 21.33 and 21.55 s. So they began to generate together, and the two ended about a
  second after the commit was sent. They were rightly carried.
- **Where they waited.** Of 606 short calls sent from 3.5 to 5.5 s, 381 were over 5 s late and 225 under 1 s late. Both kinds
  were on 62 of the 64 workers, and on every shard. That points to a backlog in some of the stub's processes. It is an
  inference: the record has no times from the stub, and the ledgers were not kept.
- **Cause.** The checker took a call to be ready after its nominal generation, plus the worst delay among calls that met no
  pause. That delay was 13.6 s at the close and still growing, and no reply can show it during a pause.
- **Fix.** The stub puts its finishing time in `system_fingerprint`, and a call is judged by that. The old rule remains for
  a reply with no such time, and for a call that reached the model only after the reopening; its margin now includes the
  backlog that other replies show. The original record has no times, so it still fails.
- **Reproduce.** `never-read-large` with 40,000-token replies and no narrowed buffers, on two cores, overloads the stub. On
  one such record the old rule reports 29 calls missing, and the new rule none.

To compare strictness, we dropped each held row of a real record in turn, and raised `carried` to hide it:

| record | held rows | old rule caught | new rule caught |
| --- | --- | --- | --- |
| `nginx-hiding`, 4 s holds | 199 | 58 | 178 |
| the same, judged as with `--outside-faults` | 199 | 0 | 170 |
| the overloaded stub | 38 | 15, beside its 29 false reports | 11 |
| `freeze-worker`, short holds | 221 | 0 | 0 |

That margin of one second hides most of a short hold. So a call is also `missing` if its worker held one that the same stub finished 0.1 s later.
On `steady --hold 0.7`, that raised the catch from 39 to 96 of 124 dropped rows.

## Excuses that were too wide

A review of the checks that had been changed after failures found each old check wrong, and these excuses wider than their
reasons. `tests/drill/test_checks.py` has a doctored record for each.

| Excuse | It also let through | Now |
| --- | --- | --- |
| A proxy took the reply for a client that had left. | A call made after the close, a client that had got an error, and a retry's own late call. | None of these is excused. |
| The reply came after a restore began. | Any later reply of that timeline, and one with no row. | It must come by the restore's end, plus the margin. It needs a row if the stub had finished it before the ledger was read. |
| An error counts in the round in which it ended. | One that ended between two rounds, and so counted in neither. | It counts in the round in which it was sent, unless it lasts until the next strike. |
| The worker was frozen. | Any wait that touched a freeze, however short. | Only the time until it woke is taken off. |
| With outside faults, the request got no answer. | A call that hung on a healthy worker. | Its worker must have been silent for 2 s. |
| The call was left out near a fault. | Every absent call, whichever worker was hit. | The stub's time decides, unless that worker may not have heard the stub. |

## In the drill

| Symptom | Cause | Fix |
| --- | --- | --- |
| `late`, for a reply that was never read (`kill-host`). | A FIN overwrites the kernel's time stamp on unread data. | Bound it by `tcpi_last_data_recv`. |
| `waited too long`, for a socket that had its 410 within 0.6 s (`full-disk`). | The client never read it, and its wait was counted until it closed. | A whole answer ends the wait. |
| Errors "elsewhere" that were the next round's victims (`empty-disk`). | A call was counted in the round in which it was sent. | It counts in the round in which it ended. |
| Three of 61 cases hung while stopping their agents. | Python 3.11's `wait_for` can swallow a cancellation. | `asyncio.timeout`, also in the node's probe of etcd. |

## After the samples check and request ids were merged in

The matrix then passed 54 of 61 cases.

- **Five cases reported `call in no sample`.** They read the ledger several times in one timeline, and the checker compared
  every reading of samples with the last ledger, which had later calls. Each is now compared with the ledger read just
  before it. Reproduce with `rollbook drill run bit-rot`.
- **Two found a trainer refused by its own pause.** Its `prepare` had timed out while the control store was down, and the
  next one had a new `request_id`. The client now keeps the id of a `prepare` whose outcome is unknown. Reproduce with
  `rollbook drill run store-down --phase preparing`.
