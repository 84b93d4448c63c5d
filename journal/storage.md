# A ledger that does not age

**Decision:** everything stays in the log. A rollout at rest is written into it as one record, memory is written into it as
a snapshot, and compaction copies what is alive to its end. A SQLite index for each copy only says where records are.

## The problem

A keeper folded its whole log into memory. Memory, restarts and the refolding after a lost takeover all grew with the
ledger, by 43 million calls a day, and nothing could be deleted, because a row's address was its place in one file.

## Options

These were argued, not built. The figures for the one that was are in [What age costs](age.md).

| Option | For | Against |
| --- | --- | --- |
| The log as a write-ahead log, over an embedded store with rollouts and rows | The usual design | Every row is written twice. Copies differ, so catching up needs a second protocol, which ships a store while it changes. The book runs ahead of what is confirmed, and the store must not |
| Punch holes in the log | No row moves | Rows are about as large as a disk block, so few blocks would be wholly dead |
| Each copy rewrites its own old segments | No traffic, and any segment can be chosen | Copies differ again, so neither catching up nor repair is a plain read |
| Only a hash and a position for each ended rollout, in memory | No index at all | 24 bytes a rollout is small, but a restart would read something of every segment: thousands of files after six days |
| Records, snapshots and compaction all as log entries (chosen) | Copies stay identical. Catching up and repair are still reads of the same bytes, and a follower has no logic of its own | Space comes back only from the log's start, and moving rows uses the network |

## What followed from it

- **Folding never reads.** To change a rollout that is on the shelf, the leader first appends its whole record. That costs
  about 400 bytes a call, rarely, and keeps followers and restarts synchronous. Deleting is not rare, so it [changes only the card](age.md#deleting).
- **"Not in memory" cannot pass for "unknown".** A lookup that finds a card raises `Wanted`, and the leader reads the record
  and runs the command again. The first sketch had a function that listed what each command would need. It would have
  stood beside every query, and one omission would have been a wrong answer.
- **The index is read on the event loop.** Each new rollout needs one lookup, and a thread costs more than the lookup. It
  also leaves no gap between a lookup and the decision. A disk that hangs stalls that keeper, and its shards are taken over.
- **SQLite has no checksums,** and a flipped bit in a key would turn an ended rollout into a new one. Each item has a CRC, and
  a key is absent only if the items on both sides of it are sound.
- **A restart no longer reads the old segments,** so restarting at damage would loop for ever. Those are mended in place. Any
  peer's frame with the same term and position is the same frame, so this needs no leader.
- **Shards find deleted checkpoints for themselves.** A message to release a seal can be lost with its sender. A leader
  compares its seals with the control store whenever a counter in the run's record moves.
- **A deletion is a negative tally** in the epoch that it belongs to, so a checkpoint still costs the same at any size.
- **Tombstones end.** Kept for ever, they would grow without bound. A deleted id is forgotten once its shard has seen 1,000
  more rollouts, which is about 35 minutes of today's run.
- **Calls that a restore discarded** are what gives a stale client its 410. Nobody can name them to delete them, so they go when
  the trainer has deleted every checkpoint from before that restore.

Compaction starts when a third of the log is waste, so it copies at most two bytes for each that it frees. Snapshots are at
most a twelfth of the log, which keeps a ledger with no deletions below that mark.

## What went wrong

- The first simulator run failed 130 of 601 seeds with "reads differently the second time". A listed row carried its place in
  the log to the worker, and rows now move. The leader no longer sends it.
- A claim had a field that only the leader set. Once calls were written into snapshots, it would have reached other hosts'
  books, with another clock's reading. A test that compares the leader's book with a follower's caught it.
- Listing a checkpoint's unended rollouts read every record: 650 ms for 86 among 5,000, up from 190 ms. Each seal now
  [notes them](age.md#the-rollouts-to-resume).
- Tombstones were first kept for 10,000 rollouts, on the guess that 200 bytes each could not matter. In the first hour's soak a
  keeper's memory rose steadily, from 94 MiB at 5 minutes to 136 at 35. Compaction moves every tombstone each time that it goes
  round the log, which there was once a minute, and each move waits in memory for the next snapshot. SQLite's caches grew with
  the index too. The growth would have ended after about 100 minutes. We cut the count to 1,000 and the caches to 256 KiB. The
  price is that a very late call to a deleted rollout starts a new one sooner.
- Compaction could go round for ever with no calls at all, because its own snapshots and framing are waste too. The simulator
  found it once in thousands of seeds, with its tiny segments. A lap that gains nothing now raises the mark by what it left.
- The second hour's soak had flat keepers and disks, and failed on its workers, which rose from 90 to 100 MiB over its last three quarters.
  Tracing allocations showed the bookmarks that save hashing. Their cache is bounded, at 16 MiB by its own count, but a worker never hears that a
  rollout has ended, so it fills for over an hour. A bookmark now lasts three minutes.

## The rules as built

The four jobs of `protocol/keepers/janitor.py`, as of release 0.3.0.

**Idle rollouts leave memory.** A rollout that ended or was discarded 2 s ago, or has been idle for 120 s, is written to the log as one record. Each copy's index says where that
record is, and the next change to the rollout reads it back. A leader keeps a long record decoded while it is in use, and turns that rollout's late calls away by its ending alone.
Work on all the calls of a long rollout runs in a thread, and counts only if the rollout has not changed meanwhile (`core/shard/state/labour.py`).

**Each segment starts with a snapshot** of what is in memory, so that a restart replays the log only from the last snapshot that is complete and confirmed. A snapshot is
written in slices of about 400 calls, between which calls go on. If an entry would change a rollout that the snapshot has yet to reach, that rollout is written first.

- A segment normally ends at 16 MiB. If snapshots are large, it grows to 14 times a snapshot's size, so that they stay a small part of what is written.
- With small rows, a restart's time depends on the number of calls more than on their bytes. So a segment also ends after about 2,000 calls, or after twice as many as
  are in memory if that is more.
- Each segment ends up to 30% early, at random, so that the shards do not all write snapshots at once.
- During a pause a segment may grow to twice its size, because the reopening touches most rollouts and would have to wait for them to be written.

**Deleted rollouts leave a tombstone.** Once neither the present timeline nor a checkpoint has a rollout, its rows are waste. A tombstone, which the source calls a *grave*, keeps its id and
a few bytes for each reply, so that late calls [still get 410](../docs/reference/retention.md#when-the-disk-comes-back).

**Compaction frees the start of the log.** When enough of it is waste, the leader copies whatever is still needed from the oldest
segment to the end, and every copy deletes that segment. It rests between steps, for longer when the copies are busy, unless space is short or calls would outrun it.

The control store is kept small too. A checkpoint's metadata goes to the shards if it is over 1 KiB, after the gate has reopened and before the commit is decided, and the
checkpoint's record keeps only its digest. The shards free it again if the commit fails. Each write of a record also notes the checkpoint's name under one key, so a process reads the whole list
once and afterwards only what has changed.

## When waste is freed

A deleted rollout's rows are waste once no checkpoint has it, so when space is short, delete old checkpoints too. A shard [compacts its log](../docs/architecture.md#storage) when a third of it is
waste, or an eighth if one of its hosts is short of space. Up to one segment of waste may stay, which is usually 16 MiB.

## The background jobs, in short

A shard's log is a series of files, called segments. Its leader does four jobs in the background, so that memory, the time to restart and the disk do not grow with
the age of the run. Each job works by appending log entries, so the copies stay identical.

- **Idle rollouts leave memory.** Each is written to the log as one record, which an index finds when it is next needed.
- **Each segment starts with a snapshot** of what is in memory, so that a restart replays only the end of the log.
- **Deleted rollouts leave a tombstone,** so that late calls [still get 410](../docs/reference/retention.md#when-the-disk-comes-back).
- **Compaction frees the start of the log.** The leader copies whatever is still needed from the oldest segment to the end, and every copy deletes that segment.

A checkpoint's metadata goes to the shards if it is over 1 KiB, so that the control store stays small. [The journal](storage.md#the-rules-as-built) has the sizes and timings.

## A host's small files

| What | Where | Version | Described in |
| --- | --- | --- | --- |
| The number of workers, and the version of the run's record, that an etcd member last had | `etcd/workers`, `etcd/member/seen.json` | None. One that cannot be parsed, or a `seen.json` that fails its CRC-32, counts as absent | `host/etcd_member.py`, `adapters/control_store/etcd_seen.py` |
| The SQLite file that etcd replaces | `etcd.import` | None | `host/etcd_import.py` |
| The running node's process id, for `--restart` | `node.pid` | None | `host/restart.py` |
| The timeline that a worker last heard of | `timeline-N` | None. Any other text counts as absent | `server/last_timeline.py` |
| The model servers that a node has vetted | `model-servers` | None. Without it, the node vets them again | `host/model_servers.py` |
| Empty markers | `filling`, `etcd.joining`, `etcd.narrow`, `etcd.recovered`, `etcd/founding`, `etcd/survivor` | None | `server/filling.py`, `adapters/control_store/control.py`, `host/etcd_member.py` |
