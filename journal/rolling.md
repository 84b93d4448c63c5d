# Rolling checkpoints

## The problem

Once the barrier takes milliseconds, the trainer's own snapshots are the stall. A pause of 20 s every ten minutes stops every rollout, a fleet whose snapshots
take over 28 s in all cannot checkpoint, and one late snapshot refuses everybody's. Yet a snapshot needs only that no reply reaches its own sandbox meanwhile.

## Where the gate goes

| Option | For | Against |
| --- | --- | --- |
| Many small pauses, one for each batch | No new protocol | Each is a round of all the workers and two writes to the control store, and none is one decision. Not built |
| Each worker keeps the held set | It is how a pause works | Any worker may get any rollout's call, so each hold would go to all of them, and a lost worker would take its knowledge with it. Not built |
| The shard withholds the permission to send | Every send already asks the shard, so the hold is ordered with sends, retries and cancels. A hold touches one shard | A worker learns of a hold only by asking. Chosen |

A checkpoint was already "the delivered calls stamped E or earlier". With the shard picking each rollout's stamp, restores, digests, archives, retention, samples and the feed
needed no change to their rules.

## The rules

Each has a planted bug, which the simulator catches.

| Rule | Otherwise | Plant |
| --- | --- | --- |
| `hold` answers only once the rollout's sends are settled, none is in doubt, and no fenced worker can still send | A reply arrives during the snapshot | `hold_ignores_sends`, `hold_ignores_doubt`, `hold_ignores_stragglers` |
| The token is the hold's position in the log, and `release` must quote it | A late copy of `hold` hides a lapse | `late_hold_hides_a_lapse` |
| A call that arrives during the hold is in the next epoch | The snapshot may be from before the agent asked | `arrival_in_a_hold_released` |
| A rollout is inside only if its branch had begun at the opening | It is resumed with no snapshot | `newcomer_is_inside`, `inside_by_its_number` |
| Deletions are in the next epoch from the opening | The saved trainer never reads that rollout | `deletion_ignores_the_roll` |
| The evidence that an arrival in a hold gives is still of this epoch | After a lapse, a quote is dated later than it came | `arrival_in_a_hold_dated_late` |
| A cut moves the quotes and acks that came in its hold to the next epoch | The sandbox runs before its release, so it can prove a reply that its snapshot had not read, and a restored agent that goes another way is trained on it. The outside check found this | `quote_in_a_hold_counts` |
| The seal waits for released replies that have not asked for permission | A quick commit omits them | `seal_ignores_released_replies` |
| A rollout in `without` moves to the next epoch at once | It keeps taking permissions, and the seal never comes | `excluded_rollouts_run_on` |
| A cut cannot be redone | The second snapshot has replies that the checkpoint lacks | `cut_redone` |

## What changed from the first design

- **No closing step.** The design logged one, after which all stamps were of the next epoch. But at a commit every rollout is cut, ended or in `without`, so naming one in `without` does that job.
- **No roll call at the commit.** A shard knows which sends it lacks. It waits for those alone, and a silent worker's become doubts once that worker is fenced.
- **`release` does not wait for the held replies.** Waiting would add a permission's sync and a client's acknowledgement to every release, and protect nothing, since the seal waits for them.
- **A release grants no permissions.** If it did, a worker that had died unnoticed during the snapshot would leave doubts about replies that it never sent, and refuse the roll.
- **A commit that cannot reach a shard gets a 503 and leaves the roll open.** A pause is refused then, because every rollout waits for it. Here nobody waits, and minutes of snapshots are at stake.
- **Only the commit hurries a slow reader.** Cutting readers off after 3 s for a whole roll, as a pause does, would keep a long reply from ever crossing a slow link.

## Figures

These are from one shared machine at a load of about 20 on 32 cores, so the times are noisy.

| The shard's rules alone, with 20 calls a rollout | 200 rollouts | 2,000 | 20,000 |
| --- | --- | --- | --- |
| One hold and release, in microseconds of CPU | 39 | 39 | 43 |
| The opening, in ms | 0.05 | 0.2 | 4.9 |

In `rollbook drill run rolling`, with 372 cuts on three hosts, a hold and its release took 11 ms at the median and 18 ms at p99, and a held reply arrived 6 ms after its release
was asked for. Each of the two requests is one round of syncs, which is the least that a durable answer can take.

With no roll open, a call's three commands ran 2,811 bytecodes in the shard's rules before and 2,839 after, which is 1% more. Four alternating timings of the same
could not tell the two apart: 34 to 45 microseconds before, and 32 to 47 after.

In `rollbook drill run rolling-faults`, the rolls that lost a worker, a keeper or a host committed, and the one that lost its trainer was refused as `roll_limit`. The longest
that a reply was held was 28.02 s. The faults took a hold's p99 to 2.5 s. That run first failed, because the drill did not allow the 503 of a worker that is joining a later timeline,
which the API does allow. Its record passes the mended check.

## What the simulator found

The first 3,400 seeds with rolls had nine failures. All were mistakes in the simulator's new trainer and checks, and none was in the protocol. With those mended, 4,000
fresh seeds passed, the last 1,500 of them with adoption too. They committed 7,524 rolls, restored 936, and had 3,597 releases that found a lapse or a failed snapshot.

| Seeds | What failed | Cause |
| --- | --- | --- |
| 2 | A reply was held too long | The simulator had shortened the 30 s along with the lapse, and so counted the wait for a shard with no leader. It now demands the real 30 s |
| 4 | A reply was sent during a hold | A second cluster judged the first one's holds again, by its own lapse time |
| 2 | A commit found rollouts uncut | A late copy of an `open` with no `request_id` had begun another attempt, and the simulated trainer took that for its own |
| 1 | A rollout that began too late was in the checkpoint | The simulated trainer had started an agent of the old timeline after stopping its fleet for a restore |

## When a hold lapses

A hold lapses by itself once it has kept a reply for `hold_limit_s` (28 by default, and at most 900 or `limit_s`), however often its client retried meanwhile. If over 300 replies are held on one worker, that is up to 5 ms less for each further one, and half of it at least. If a reply's worker is lost, and no leader is left that knows when its wait began, as when all keepers restart, the hold may lapse as soon as it keeps a reply again. One that keeps no reply lasts for as long as the snapshot takes.

## Versions that the engines name

If the engines name their versions, `open` asks them, and waits up to a second for that. A version that neither they nor the trainer gave by then counts as newer, and has no `since` if an engine that may name versions did not answer.
The null version that a restore gives newer tokens lasts through later checkpoints and archives. The roll's own samples keep their labels.

## The requests' finer rules

A rollout that was cut has the calls delivered before its hold, and the held replies that its client took at the release. [The guide](../docs/rolling.md#keep-the-trainer-consistent-with-the-cuts) covers the other rollouts.
A request that arrived during the hold is left out and [proves](../docs/reference/samples.md#proofs) nothing there, because the snapshot may be from before the agent asked.

The checkpoint has three more fields. `counts.abandoned` and `counts.carried` stay 0, and of `stall` only `commit_s` is set.

| Field | Meaning |
| --- | --- |
| `rolling` | True for a rolling checkpoint, in archives too. |
| `progress` | How many rollouts are `uncut`, `held` (which are among the uncut), `cut`, and `ended` before their cuts, and the number of `lapses`. It is null while a shard does not answer. |
| `newest_weight_version` | The run's version at the commit, while `weight_version` is the one at `open`. [The guide](../docs/rolling.md#weight-versions) says what to do if they differ. |

A worker that is lost while it sends a reply leaves that call in doubt. The agent's retry or next call usually settles it within seconds.

| `on_doubt` | In `hold` | In `commit`, for a reply that was being sent at its release |
| --- | --- | --- |
| `"refuse"`, the default | Answers `in_doubt` for that rollout. | Waits 2 s for evidence, and then refuses the checkpoint as `in_doubt`. |
| `"keep"` | Holds it, and the checkpoint names the call as [unconfirmed](../docs/reference/api.md#unconfirmed-calls). | Goes on, and names the call as unconfirmed. |
| `"cancel"` | Cancels it, and answers `ended`. | Cancels the rollout, and adds it to `without`. |

The checkpoint names these rollouts in `doubted`. A doubt in a rollout that is in `without` refuses nothing.

| What | What happens |
| --- | --- |
| A worker, a keeper or a host | The roll goes on. If a send was under way, `hold` answers up to 4.9 s late on that shard. If a shard gets no new leader, a held reply's client gets a 503 within 30 s. |
| The control store | `open`, `commit` and `abort` get 503. Holds and releases go on. |
| The trainer | Its holds lapse, and `limit_s` ends the attempt. Until then other checkpoints are refused as `busy`, so a new trainer aborts it or restores, either of which ends it at once. |
