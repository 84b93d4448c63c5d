# A simulator of our own, with one event loop for each process

## The problem

The races that break a checkpoint need two or three things to coincide within milliseconds: a client leaves as its
reply is released, a leader is deposed between two fsyncs. A drill on real processes meets a few hundred faults an hour
and cannot repeat one. We wanted a million runs, each repeatable from a number, of the same code that serves calls.

## Options

| option | for | against |
| --- | --- | --- |
| A model in TLA+ or similar | Exhaustive at small sizes. | It checks the design and not the code. Argued only. |
| Drive only `core/`, with no coroutines | Fastest. | Elections, the coordinator and the send path are in `protocol/`. Three of the first four bugs found were there. |
| One virtual-time asyncio loop for everything (`looptime`) | A kept library. | One loop has one clock, and cannot freeze or drop one process's callbacks. Argued only. |
| **A small loop for each process, on one scheduler** | Freezing is not running a loop, crashing is dropping it, and each has its own clock rate. | About 150 lines that lean on `asyncio._set_running_loop`. |

The last was chosen. The protocol needed no hook for it, since it takes time from the running loop and randomness from a
`Random` that is passed in. It keeps asyncio's own `Task` and `Future`, so cancellation behaves as in production.

Measured: a seed averages 12.5 virtual seconds, 12,700 callbacks and 55 requests, and took 0.11 to 0.21 CPU s on a shared
machine, depending on its load.

## Choices inside it

- **Each seed turns on a few faults**, not all of them. With everything on, the cluster is mostly down and little is
  tested. This was taken from the swarm-testing literature and not measured here.
- **Half the faults lie in wait for a step**, and strike a few callbacks after it. Callbacks take no virtual time, so a
  fault at a random time can never fall between two callbacks of one instant.
- **Half the faulty seeds quarter the slow timeouts.** Dropping a voter takes 5 s of silence, which a short run seldom
  had. Voter drops went from 0.13 a seed (320 seeds) to 0.46 (12,000 seeds). Safety is meant to rest on no timeout, so
  this tests that too.
- **Disk damage is rationed.** Two old disks cannot be told from a short log, so a wrong answer there would prove
  nothing. Most seeds allow one bad disk until it has caught up. The disaster seeds go further with damage that shows,
  and they found the worst bug.
- **Bugs are planted by rewriting one expression of a function's source.** A wrapper could not reach the middle of a
  function, and a flag in the protocol would be a hook that ships.

## Wrong guesses

- The oracle first took "admitted" to mean "reached the model", and reported calls that entered an open gate, waited
  for the ledger, and reached the model just after `prepare` had answered. Their requests predate the snapshot, so they
  are rightly held. Admission is now judged by when the request reached the worker.
- It first excused any rollout with a doubtful call once any trainer had used `on_doubt=cancel`. That hid a real bug,
  which showed in 1 seed of 400 as soon as the excuse required the rollout to be named in `doubted`.
- Agents first went on for ever, so every reply was soon quoted and few doubts lasted until a seal. They now end their
  episodes.
- Ignoring a worker lost in a pause broke no row, because the shards fence it anyway. Only a direct check of that promise
  catches the planted bug.
- One planted bug seemed caught when it had only confused the oracle's record of when a reply was ready. Each planted
  bug is therefore tied to the check that should catch it.

## The rules in full

What a run does and demands, as of release 0.3.0. [The manual](../docs/contributing/simulator.md) says how to use it.

1. The seed picks the cluster's *shape*: 1 to 5 hosts (mostly 3 or 4), 1 to 4 shards, one or three keepers a host, 2 to 7 agents, speeds, and a few of the
   faults below. So that a short run takes the paths of a long one, half of the faulty seeds cut the slower timeouts to a quarter, and some seeds
   shrink pages and buffers. In half of all seeds, rollouts leave memory at once and segments are tiny, so the log is compacted all the time.
2. Agents and a trainer work under those faults for 2 to 14 virtual seconds, or up to 60 in one seed of 50. Half the
   faults strike at random times. The rest wait for a step, such as a disk write, a seal or the release of a held
   reply, and strike within five callbacks of it.
3. Everything heals. Within 90 s every shard must have three voters that are up to date, every worker must serve a call, and a
   checkpoint must commit. Some seeds first lose a host for good, once no other disk is bad, and their 90 s start then.
   - A seed may make the scrub of a damaged log, or the moves of copies, so slow that 90 s cannot be enough. Its limit is then 30 s more
     than two passes of the scrub, or all of the moves, need.
4. Every checkpoint, every row and every sample is read back and judged.
5. In one seed of five, the trainer then deletes everything. The shards must free every row with no further traffic, and
   in the end keep only the tombstones that turn late calls away.
6. Half the seeds that saved a checkpoint then start a second cluster of another shape, which loads and restores it and
   goes through the same steps.

### What goes wrong

| where | how |
| --- | --- |
| processes | A process or host crashes, freezes, stops gracefully or loses power, between any two callbacks. A host flaps, runs slowly, is short of CPU, has a slow or narrow link, or is quarantined by hand. Clocks run up to 15% fast or slow. A lost worker's kernel goes on sending what it was given. |
| network | Messages are lost, delayed, repeated and reordered. Partitions are one-way or two-way, whole or partial. Firewalls drop or reject connections, and large messages vanish in one direction. |
| control store | It is slow, absent, or cut off from some. A write that failed may have landed, or may land seconds later. |
| disks | An unfinished write is dropped, cut short or garbled. A disk is slow or full, fails to sync, flips a bit, loses a file, or comes back old or empty. |
| clients | At each step of a call they close, reset, vanish, or give up behind a proxy that hides it. They read slowly, late or never. They retry with or without a count or key, and a first try may arrive after its retry. |
| agents | Each is a process apart from its kernel, so it can be stopped with a reply unread. Agents sample in parallel, fork, make side calls, throw replies away, act on part of one, and prune or edit their histories. They send quotes, marks, echoes, `Rollbook-Parent` and receipts, or none of these. |
| sandboxes | After a restore or a rewind, one comes from its memory with the old key, or from a disk that may lag. The old one may live on, and its harness may try to end the rollout. |
| models | In one seed of four, some turns go to a judge or a second trained model. In one of four, rollouts are started with pins, budgets or `train: false`. |
| engine | Equal requests get different replies, or in some seeds equal ones. Prompts rewrite the end of the last reply, and generations fail. |
| trainer | It checkpoints, restores, rewinds, acks, ends, follows and deletes, also late, twice, in a pause and after a restore. It gives `last_call`, `used` and `one_agent` in some endings, and never falsely. It walks away, loses answers, commits as the timer fires, and races a second trainer. |
| rolls | In about one seed of three, most checkpoints are rolling ones. Snapshots fail or come late, so holds lapse. Some rolls wait for safe points, or choose their holds' limit. The trainer commits too early, tries to redo a cut, and reuses ids. |
| operator | Hosts are added, drained and removed in about one seed of five. Checkpoints are saved to and loaded from unreliable archives in one of seven, and `rollbook verify` runs in one of ten. |

### What is checked

The oracle reads a shard's log only to learn the life in which a request landed.

Samples are built by the real code, for the live run and for every checkpoint, including those loaded from an archive. They must have two properties:

1. **Nothing that the rewarded agent lacked is trained on.** Each sandbox keeps a list of the replies that it acted on, which its snapshots copy.
2. **Every reply with a proof is trained on.** When a request races with a checkpoint or a reading, its proofs may count or not.

A rewind must leave a rollout as a restore would, so each of its lives is judged as a timeline, by every check.

A rolling checkpoint gets the same checks for each rollout, with that rollout's hold and release in place of the pause. It must also resume only rollouts
that were cut, hold nothing of one that began after it opened, keep no reply beyond its limit, and cut a rollout `in_call` only while it has a request open.

A failure names one of these checks, and its message gives the details.

| check | fails if |
| --- | --- |
| `exact`, `rollouts` | A checkpoint has the wrong calls, kinds, counts or unconfirmed calls, or resumes the wrong rollouts. |
| `immutable`, `archive` | A committed checkpoint reads differently later, or after it was saved and loaded. |
| `silence`, `admission` | Between the answer to `prepare` and the reopening, a reply goes out, even from a fenced worker, or a call reaches the model. |
| `abandoned`, `fate` | A reply is sent after a retry, abandon or cancel should have kept it out, or a call's fate contradicts what its client did. |
| `durable`, `agreement` | A reply is written before its row is synced on two disks, or is later missing or altered, or two copies take different bytes to be confirmed. |
| `continuous`, `owed`, `replay` | A restore loses a call, or a discarded one is listed, linked or replayed. A held reply is generated afresh, or a replay goes to the wrong request. |
| `saving` | Two replies of one life share saved tokens. A call is given some that are altered, another request's, abandoned or later than its checkpoint. Or, in calm weather, it is given none where it should be. |
| `parent` | A link is wrong, or is unresolved though only one call fits. A quote of a discarded reply may be unresolved if a changed history of the present life ends in the same reply, which nothing has quoted yet. |
| `guessed` | A checkpoint commits though a worker was lost in its pause, or left a doubt that the trainer did not keep. |
| `wait` | A call waits over 30 s for the model, by its worker's clock and not counting freezes. |
| `seen`, `left_out`, `proof` | Samples train on a reply that the agent lacks, mask one that has a proof, or give the wrong reason or proof. |
| `main_line` | A rollout that was ended as the guide says masks a reply that its agent sent back. |
| `rewind`, `replaced` | A rewind acts twice or gives the wrong answer, or a request, a word or a hold counts in the wrong life. An old key is wrongly served or refused. |
| `samples` | A sample's tokens are not the model's, or a delivered call is not trained on or left out exactly once. |
| `settings`, `budget` | A call has the wrong model or lacks its rollout's settings, or a budget refuses too early or too late. |
| `adoption` | A generation is adopted against [the rules](../docs/reference/api.md#adoption), or in a calm seed is not adopted or is kept for too long. |
| `deleted`, `endings` | A deletion or an ending has the wrong effect, or an ending goes to no rank, to the wrong one or to two, or is one that a restore undid. |
| `book`, `leak` | A copy's state differs from what replaying the whole log gives, something stays after everything is deleted, or compaction never comes to rest. |
| `moves` | Moving a copy leaves the latest reply on fewer than two voters or an older one on fewer than three, or too many copies move at once. |
| `racks` | With three racks, two voters share one, or a reply is sent while it is synced in one. Or after a rack is lost with its disks, a call elsewhere fails or waits over 3 s, or no checkpoint commits in 15 s. |
| `verify` | `rollbook verify` blames a disk that had no fault, an index or a checkpoint. |
| `refusal`, `error` | A calm seed has a refusal or an error, or any seed has one that nothing explains or that a client would not retry. |
| `progress` | The cluster does not recover once everything has healed, or does not end up balanced after hosts changed. |
| `exception` | Anything raises, a broken invariant included. |

### What is excused

- **A send whose outcome the ledger cannot know.** If the worker was lost or the client reset or went silent, and then the
  trainer abandons or cancels the rollout, the call may be left out even though the client has it.
- **An identical twin.** A trained call may be another one than the agent used, if its prompt and reply are the same tokens. This is counted as `sample.twins`.
- **A disk that lags its snapshot,** until its agent has a row or the trainer names its last call. Till then it looks like a true copy.
- **An old agent's quote of an unconfirmed reply,** or of an owed one whose replay had begun and was not acknowledged. It makes the call a row, which must not be trained on.
- **`unproven=train`, for a rollout that the ledger first hears of after a restore.** Its old agent's replies may be trained on, if its key names no life.
- **A bad disk beside a copy that has yet to finish a write.** That copy looks like a second lost disk, so the shard stalls, says why, and needs `rollbook recover`.
  This is counted as `stall.bad_disk_and_empty_copy`.
- **What a disk fault destroyed.** A copy that was synced counts toward `durable` even if it is lost afterwards. After a disaster, old damage may stay if the keeper reports it,
  a call or a trainer's request may get `calls_lost` if the entry that it names is damaged in every copy, and a shard that had yet to answer anyone may start afresh.
- **What the trainer has deleted.** A moved copy may lack the replies of a deleted rollout. That includes one whose id was deleted and used again, once a checkpoint from between the two is restored.
- **What an archive does not keep.** In another cluster, a quote of a call that the checkpoint lacks is `unresolved`.

Four broken [assumptions](../docs/assumptions.md) are detected. A sweep counts the first three as `known_bug.NAME`, and fails on the last. A script fails on all.

| name | what is wrong |
| --- | --- |
| `anothers_retry` | A keyless retry replaces an abandoned try that was open beside its own, and so generates where it could adopt. |
| `anothers_unread` | A replay was read and its receipt lost. A first try's late word that it was unread then [makes the call `abandoned`](bugs/a-late-unread-word-abandons-a-replay.md). |
| `equal_parent` | A restore took the true parent, and the link is `verified` to a call with the same request and reply. If that reply left and was lost, an old agent's quote also makes it a row. |
| `quoted_while_owed` | A held reply had also left before the snapshot. An old agent with the restored one's key and URL quotes it first, so the restored one gets a new reply. |
| `sent_twice` | A row is `held`, though its agent read it before the close. Neither that send nor its replay at the reopening was acknowledged. |

## The steps of one run

A failure prints its seed, the check that failed and the last steps of its trace. A seed repeats only on the same commit, because any change to the protocol's messages or timing gives it a different run.
To spread a sweep over machines, give each its own range, and add up what `--json` prints.

The test suite runs 250 seeds for each core, up to 3,000. `python -m tests.sim.going_back FIRST_SEED STORIES JOBS` runs stories that each have a restore and a rewind.
[Performance](../docs/performance.md) has the latest long sweep.

1. The seed picks the cluster's *shape*: 1 to 5 hosts, 1 to 4 shards, 2 to 7 agents, and a few faults. `sim/shape.py` names every fault and every habit of the clients, with its odds.
2. Agents, a trainer and an operator work under those faults, usually for 2 to 14 virtual seconds. Half of the faults wait for a step, such as a disk write, and strike just after it.
3. Everything heals. Within 90 s every shard must have three sound copies, every worker must serve a call, and a checkpoint must commit.
4. Every checkpoint, row and sample is read back and judged.
5. Some seeds then delete everything, or load a checkpoint into a second cluster and go through the same steps.

| seeds | faults | what is demanded |
| --- | --- | --- |
| calm, 8% | None. Clients still leave, vanish, stop and retry, and the trainer still aborts, cancels and restores. | Every promise, no refusal and no error. |
| faulty, 86% | Any number at once, except that a second disk goes bad only after the first has been repaired. | Every promise, and progress. |
| disaster, 6% | Also, two or more disks are emptied or visibly corrupted at once. | Every promise. A shard may stall. |

The oracle (`src/rollbook/sim/oracle`) judges [the promises](../docs/promises.md) by what clients and trainers saw, what disks held, and when the control store's record changed.
An import rule keeps it from using the core's rules. Each sandbox lists the replies that it acted on, so the oracle can demand that nothing which the rewarded agent lacked is trained on, and that every reply with a proof is.

[The journal](simulator.md#the-rules-in-full) lists the faults, each check by name, and what the oracle excuses. A sweep counts three broken [assumptions](../docs/assumptions.md) as `known_bug.NAME`, and does not fail on them.

The simulator does not run HTTP, the dialects, the real sockets, files or control stores. It cannot freeze a worker
between its last check of a permission and the write, since both are in one callback.

## The sweep before 0.3.0

50,000 seeds from 7,000,000 ran over several commits, each thousand at one. Eleven failed, and the last column is a rerun at `71b3fa64`. None lost data.
Two trained on a reply that the agent lacked, and one still breaks a listed [assumption](../docs/assumptions.md).

| Seed | Check | Cause | Now |
| --- | --- | --- | --- |
| 7001418 | `left_out` | An ack of a reply that both an old agent and the new one got masks the new one's later replies | Fails. Fix reverted; [known issue](../docs/known-issues.md) |
| 7002693 | `progress` | After a starved keeper's hand-over, a move waited for the shard's home to lead, and the home for the move | Passes. Fixed |
| 7006099 | `exact` | An old agent's quote of a discarded reply made a row of an equal one that was lost | Passes, since a sweep now counts it as `equal_parent`; assumption |
| 7016627 | `seen` | A request that was given up came late, so `"latest"` trained on its unread reply | Fails. [Fixed](proofs.md) later |
| 7028295 | `racks` | As a detour expired, the direct way was blamed for a dead relay, so a call waited on it twice | Passes. Fixed |
| 7028887 | `left_out` | As 7001418, with a reply from the snapshot that only an old key was replayed | Fails. Fix reverted; known issue |
| 7030195 | `parent` | A quote of a discarded reply was served as `unresolved`, by [the leniency that stays](proofs.md#what-building-it-showed) | Passes, now that the oracle has that rule |
| 7038271 | `seen` | As 7016627, but at another worker | Fails. Assumption |
| 7039969 | `error` | A replay dropped a call's key, and an equal request got a needless 503 `overtaken` | Passes. [Fixed](overtaking.md#with-no-fault) later |
| 7045353 | `parent` | As 7030195. Both pass with the leniency switched off | Passes, now that the oracle has that rule |
| 7049451 | `left_out` | A request named one of two equal replies as its parent, and was replayed a call whose link is `ambiguous`. A replay's own link is not kept, so it proved neither | Fails. Known issue |

The fixes for 7001418 and 7028887 each let the new agent's requests count despite such an ack. In other orders, each then trained on replies that the rewarded agent lacked,
which is worse than masking. [Whose requests count](proofs.md#whose-requests-count) has both orders.

Four later seeds failed at `fda38a4a`. They run differently since the protocol's timing changed. The first two were [the simulator's own faults](bugs/oracle-blames-a-late-failure-a-left-client-and-a-slow-audit.md), and the third is [fixed](bugs/new-leader-is-sought-through-the-lost-rack.md).

| Seed | Check | Cause |
| --- | --- | --- |
| 8119474 | `progress` | Reading back shares the deadline of a slow recovery, which left it 20 s. Pages were still coming, but the simulated trainer kept giving up a listing after 1.5 s |
| 8111202 | `adoption` | One retry replaced two equal tries, and a second retry adopted one's unsent tokens. The oracle allows that only if the client saw `call_replaced`, and this one had reset |
| 8118610, 8120084 | `racks` | A call waited for a new leader, and was then sent to it by a detour through the lost rack, which cost a 2 s timeout |

## Checks that were too wide

A model that had not written them read these against the manual.

| Check | What it let through | Now |
| --- | --- | --- |
| `_was_replaced` | A 410 for a checkpoint's own agent, because of a key from a discarded life. Also serving a key that was replaced before the checkpoint | Only the lives that this one came from count, and there the 410 is demanded |
| `_may_be_asked_again` | `no_match` though the parent was already a delivered row | The parent must be delivered in no listing of that life |
| `_may_be_a_window`, `_may_be_freed` | Discarded candidates, and refused rewinds | Neither counts |
| The outside check of replays | A retry that is generated afresh beside its own unread reply, after an abandoned try | An abandoned try is no other sample |

## The main line

`left_out` works out chains of proofs much as the ledger does, and so it had the ledger's blind spots: a refused request's proof, and a reply that equals a discarded one.
`main_line` states the promise instead. If the trainer ends a rollout as the guide says, every reply that its agent sent back is trained on. It knows nothing of keys or chains, and leaves out only what
the request's bytes cannot show: which of two equal replies of the present life is meant, and an echo that could be guessed. `tests/sim/test_strictness.py` plants both old bugs, and only this check fails them.
It found [one more](bugs/echo-beside-a-discarded-reply-proves-nothing.md), which a sweep counts as `known_bug.discarded_echo`.

A request that names no timeline, and is sent during a restore, belongs to whichever timeline its worker is in. The simulator notes that as the worker takes it, so agents can start during a restore.

Seed 7200008 failed `replaced` at `b6b85899`, where the 410 was right: a newer key had called before the restored checkpoint, and the oracle did not know that rule yet.
