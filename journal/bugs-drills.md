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
- **Left open.** A first request with an `Idempotency-Key` can still do this to its own retry (seen in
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

## Not explained

`rollbook drill run peak-silent --control etcd` once reported `missing` for its first checkpoint, before any fault. Two
calls sent 5.5 s into the run, with generations of 1.5 s, were answered at 22.8 s, just after a pause from 20.0 to 21.8 s,
and the checkpoint lacks them. Other calls were up to 13.6 s late then, on a machine with a load near 100. We suspect that
they were still inside an overloaded stub at the reopening, and so were rightly carried: the checker's margin comes only
from calls that met no pause. That is not shown, and the checker is unchanged.

## In the drill

| Symptom | Cause | Fix |
| --- | --- | --- |
| `late`, for a reply that was never read (`kill-host`). | A FIN overwrites the kernel's time stamp on unread data. | Bound it by `tcpi_last_data_recv`. |
| `waited too long`, for a socket that had its 410 within 0.6 s (`full-disk`). | The client never read it, and its wait was counted until it closed. | A whole answer ends the wait. |
| Errors "elsewhere" that were the next round's victims (`empty-disk`). | A call was counted in the round in which it was sent. | It counts in the round in which it ended. |
| Three of 61 cases hung while stopping their agents. | Python 3.11's `wait_for` can swallow a cancellation. | `asyncio.timeout`, also in the node's probe of etcd. |
