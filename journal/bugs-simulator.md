# Bugs that the simulator found

A seed belongs to one commit. To see a bug, check out the commit named and run
`rollbook simulate --seed SEED --trace`.

## Two damaged copies passed for short ones, and confirmed entries were lost

- **Seed** 1217 at `1fb094f`. It failed 7 of the first 12,000 seeds. It takes two bad disks.
- **Symptom.** `agreement`: after a bit flipped in each of two copies, the shard elected a leader with no complaint and
  wrote new entries over confirmed ones.
- **Cause.** Recovery tells damage from a torn tail by the `confirmed` field of the sound frames beyond it. It read
  that field from the last frame only. A term's first frames say 0, so a log that ended just after an election vouched
  for nothing.
- **Fix.** Take the greatest over all those frames.

## A checkpoint held, as delivered, a reply that was first read after the reopening

- **Seed** 4831 at `1fb094f`. It failed 1 of 12,000 seeds.
- **Symptom.** `exact`: the row was `delivered`, and no snapshot had it.
- **Cause.** The first send was cut off before the close. The retry waited at the gate and was replayed in the next
  epoch. That client read the reply and reset before acknowledging it, and a cut-off replay left the call's old stamp in
  place. The client's next call quoted the reply just before the seal, which made it delivered under the old stamp.
- **Fix.** A cut-off replay stamps the call as any other send does. A client that asks again did not have the reply.

## A client of the new timeline got a 400 from a worker that had been cut off

- **Seed** 1680 at `1fb094f`. It failed 2 of 12,000 seeds.
- **Symptom.** `error`: `400 unknown_timeline`, which no SDK retries, for a request with the right `/t/{timeline}`.
- **Cause.** A restore does not wait for a fenced worker. That worker took its own stale view for the truth.
- **Fix.** A request from a later timeline makes the worker read the control store first. If it cannot, it answers 503.

## `on_doubt=cancel` cancelled rollouts without naming them

- **Seed** 659 at `e5d8c59`. It failed about 1 seed in 400, once the oracle demanded that they be named.
- **Symptom.** `rollouts`: a checkpoint did not resume a rollout that the trainer had not ended, and `doubted` was empty.
- **Cause.** Only the coordinator that cancelled a rollout knew of it until its own write. If the trainer repeated its
  `prepare` on another worker, or the first one died, the attempt that answered found no doubt left.
- **Fix.** Cancelling happens only inside the pause, after the names have been added to the pause's record by
  compare-and-set. Every way of ending the attempt keeps them. It costs one write, and only when there is a doubt.

## A fenced worker's reply could land inside the next pause

- **Seed** None found it: the oracle excused it, and random faults seldom fence a worker within 2 s of a permission. The
  `straggler` fault now does, and `--plant straggler_not_awaited` puts the bug back.
- **Symptom.** `silence`: a reply is written after `prepare` has answered.
- **Cause.** Fencing puts a send in doubt, and the doubt was all that kept a checkpoint back. A retry, an ack or a
  cancel can settle it at once, while the worker's permission is still fresh.
- **Fix.** The book counts the permissions that it gives up, at a fencing or a restore. A leader that sees the count
  change notes a time 2.8 s ahead: the 2 s of a permission, with room for clocks that differ. `prepare` waits for it.
- **Cost.** The log has no times, so a new leader takes every lost send to be recent. Putting a wall-clock time in the
  log would save that wait, but would make silence rest on clocks agreeing, not only on their rates. Only argued.

## A torn write beside a bad disk stalls a shard

- **Seed** 230 at `4fda379`, where it passes and is counted as `stall.bad_disk_and_torn_write`. One sweep counted 17
  in 12,000 seeds.
- **Symptom.** One disk was bad, another copy lost power while catching up, and the shard stayed stalled with "the copies
  on h0, h2 are empty or damaged". No answer was wrong.
- **Cause.** A lagging copy writes frames whose `confirmed` is past the start of that same write. If the write reaches
  the disk with a gap in it, those frames vouch for the gap, and that is exactly what damage looks like. A copy that has
  never finished a write looks emptied in the same way.
- **Fix.** [In part](bugs/torn-write-passes-for-a-second-bad-disk.md).

## Found by the first long sweep

465,000 seeds at `fc90726` had 6 failures, of three kinds.

**A call could reach the model after `prepare` had answered, and be in the checkpoint** (seeds 3009185, 12501656 and
13703381; 12311449 had the same message). It had entered an open gate, and its arrival was still on its way to the shard
at the close. We had accepted that, and the oracle counted such a call as admitted. But from outside it looks admitted
after the close. The simulated trainer took it for discarded and let a stale agent quote it, which delivered an owed
call that the restored agent never got. A worker now reports only once every admitted call has started.

**The simulator called hidden damage visible** (seed 11904676). It flipped a bit in a place that later frames had vouched
for, but a truncation had since removed those frames. With the other disk of that two-host cluster lost as well, nothing
can tell this from a torn tail. The simulated disk now recounts after a truncation, and the promises page states the limit.

**The oracle forgot a copy that a fault had destroyed** (seed 11716888). A row was synced on two hosts, a bit then flipped
early in one of those logs, and that keeper was refilling from the damage when the reply left. The oracle already counted
a disk that was swapped after its sync, and now counts one that was cut short at damage too.

## Found by the second long sweep

770,000 seeds at `15a6b42` had two new failures, and two more of the kind just above, whose fix came later.

**A restored client was told that its timeline had ended** (seed 13813952). Its worker had been cut off and fenced, so the
restore did not wait for it. The worker took the call into the old timeline, and then got a delayed copy of the record
from between the restore and its own eviction. It answered 410, which no SDK retries. Before that answer, a worker now
reads the control store, and gives a 503 if it has been fenced.

**The oracle missed a way to have an owed reply** (seed 12728402). One agent read a reply and reset, and its twin's repeat
was held as a replay. After the restore the first agent, whose snapshot had the reply, quoted it, which rightly delivered
it. The oracle knew only of replays.

The third sweep, at `0418a6b`, was clean: 943,500 seeds in ranges from 10,000,001 up, most of which the earlier sweeps had
also run, and 120,000 from 3,000,001. With about one new failure in 300,000 seeds so far, a longer one may well find more.

## Deletion, the shelf and compaction

Found by reading the new storage code, unless a seed is named. Each has a script in `tests/sim/test_storage_scripts.py`
or a test in `tests/storage` that fails without its fix.

**A flipped bit in the index could hide rollouts.** Each item had a checksum, and a key counted as absent if its
neighbours were sound. But a flip in a page's cell count or child pointer drops items and leaves sound neighbours. The
shard would take those rollouts for unknown, and compaction, which asks the index for the oldest row, would trim their rows on
every copy. Each item now names the next key. Writing a rollout's four keys went from 22 to 49 µs of CPU, and a
lookup from 11 to 13 µs (20,000 rollouts, one run, a busy machine).

**An old append could land in a copy that was being emptied.** Truncation used to happen only at a new term, when the
old leader's appends are refused. A leader that has trimmed past a follower now empties it within one term. The script
gets `agreement`. Appends are refused during a truncation.

**`rollbook recover` could choose half a copy.** A copy that began in the middle ranks above an older whole one, and
lacks rollouts. The shard led from it, no second copy ever became whole, and a restart would have emptied it. Whole copies
now come first, and half a copy that is chosen for want of any other is emptied.

**A repeated restore got 404 though it had happened** (seeds 74, 1394 and 1680 of the first 3,000 with deletions). Its
answer was lost and the checkpoint was deleted before the repeat. The trainer would think itself still in the old
timeline. The repeat now finds its restore in the run's record.

**Damage that no peer could mend was reported nowhere but in a log line** (about 1 seed in 1,000, all with one host). The
shard looked healthy and answered 503 for ever. Stalling the whole shard would give up its sound rollouts too, so it goes
on, and the status and `/healthz` name the damage until it is mended or trimmed.

**A restore during a commit left that attempt's seal behind,** which kept deleted rollouts until the next deletion of a
checkpoint. **Removing a copy while it was read** looked like damage and stopped the keeper.

Not fixed:

- A discarded rollout that had only abandoned or owed calls is freed when compaction reaches it, and not before. A rollout
  id that only ever had a withdrawn request or an `abandon` stays until it is cancelled and deleted.
- An archive has no tombstones, so after a load a deleted rollout's id is free.

Our wrong guess: two planted bugs hung the search, because the janitor moved the same rows for ever and virtual time
hardly advanced. A bound on a log's length now fails such a run. The first bound ignored time, and failed one long,
churning seed in 5,000 (7031 at `10d03e9`), which ends and frees everything when left to run. The bound now grows with time.

## One bad disk beside a lagging voter stalled a shard

- **Seed** 761 at `995ae46`. We knew of the stall and excused it, and this seed fell just outside the excuse.
- **Symptom.** `progress`: "the copies on h1, h3 are empty or damaged", though only h1's disk was bad.
- **Cause.** A leader waited 2 s for a silent copy before trimming past it, but 5 s before dropping it as a voter. A voter
  that came back in between had to be emptied, and to a takeover an empty voter is a bad disk.
- **Options.** Widening the excuse would leave a single failure needing `rollbook recover`. A copy could remember why it
  is empty, but that must outlive a restart, so it needs a new stored mark. Both were only argued.
- **Fix.** A leader never trims past a voter. Only a learner is emptied for lagging, and a takeover does not count those.
  Space comes back about 3 s later when a host dies, and not until the control store answers if that is down too.

## Planted bugs whose seeds kept going stale

Every change of timing deals the runs afresh, and the rarest planted bugs showed in one seed of several hundred, so their
test searched for minutes. We fixed parts of each rare bug's shape: only the faults and habits that it needs. Most then show
within 30 seeds. For `unsafe_voter_drop`, `no_second_probe` and `damaged_row_served`, none of the shapes that we tried
did reliably better than about one seed in 50, so those have scripts. The scripts go straight to the harm, so two are now
caught as lost data (`agreement`, `durable`) and not by a side effect (`progress`, `book`).

## The bound on a log's length ignored loads

Seed 1016423 at `726b925` failed with "grows without end". It loaded checkpoints eleven times.
With the bound lifted the run passed, and the log stood still once it was idle. A loaded call now earns as
much room as a request does.

We first blamed the loaded rows, but they are 39 KB of the 13 MB that its leaders wrote. Rollouts' records, as they are
shelved and revived, are 6 MB, and snapshots 4 MB. So the credit is a rough allowance: that run needs 4.2 of its
7.2 MB. It is still fixed by what the trainer asks for, so a log that grows by itself passes it in the end.

## A part of a save could outlast the simulator's limit

The simulator gave a part 5 s, where the product gives 600, because only there is a message lost without its connection breaking.
It also reads two calls at a time. In seed 31900956 at `5706731` a part took 6.4 s on each of six workers in turn, and each finished
it after the asker had given up. With 600 s the same run passed. A longer limit would only make the false alarm rarer, and a lost
message dearer. The simulator now keeps the product's limit, and breaks an errand's connection within 5 s once nobody is serving it, as
TCP's keepalive does. So a part that hangs on a live worker now fails `progress`, where it used to be tried elsewhere.

## A move swapped in a copy that was not whole

Seed 20301111 at `726b925`, one of about 17,000. A learner began in the middle of the leader's log, and was made a voter once it was
as near as a third copy usually is. But compaction had just moved old rows to the log's end, so it lacked replies from long before.
Two voters had them, so nothing was lost, but a planned move must keep three. It now also has to reach where the log ended when it began.

## The sweep after the rewrite

227,000 seeds at `5706731`. No check of the five promises failed. Seven seeds failed others.

| Seeds | Check | What we found |
| --- | --- | --- |
| 32605159 | `error` | Ours, and fixed. A restore was repeated after its checkpoint had been deleted and loaded again, and got 409 although it had happened |
| 31408853, 31708981, 31906829 | `leak` | Ours, and fixed: see the next section |
| 32104206 | `leak` | The simulator's. One of two racing loads got no answer, and the trainer asked again 4 s later, after it had deleted everything. The checkpoint rightly came back. The audit now waits until every load is answered, and a checkpoint that returns after that still fails |
| 30813153 | `progress` | The simulator's. It lost a host for good while another's disk had two flipped bits that nobody had read yet. Its own ration (`may_damage`) said no, and was not asked. It now waits for the scrub, and fails if that never finds them |
| 31900956 | `error` | The simulator's limit on a part, as above |

Each of the last six passes at `5706731` with only its fix added, so with the same deal up to the failure.

## A shard that had been busy kept its waste

- **Symptom.** With everything deleted, a shard still had its tombstones after 60 s. We guessed that compaction had come to rest
  on its residue. The residue was 0, and the log had one segment.
- **Cause.** A segment ended at a multiple of its own snapshot, and that much waste was allowed. Those snapshots had 150 to 190 KB,
  from when memory was full, so an empty shard waited for half a megabyte of traffic. In the product, a shard that goes quiet
  after a 20 MB snapshot could keep 240 MB of waste for good, even on a host that is short of space.
- **Options.** The multiple is there to pay for the *next* snapshot. Encoding one to measure it blocks the keeper as long as writing
  it does. Counting the calls in memory is a walk over every rollout. Neither was built.
- **Fix.** The last snapshot's size is scaled down by the share of its rollouts that memory has lost. If the few that are left
  are the large ones, one segment ends early, and its snapshot corrects the estimate.

Each takeover also went through all of a shard's cards, since only the old leader's memory knew that this was done. The log now says so.
So did each deletion of a checkpoint, at 3.2 µs of CPU a card (100,000 cards, one run), though a run that deletes no rollouts, and so has the
most cards, has nothing to find. The summary now knows whether any card is pinned or a restore has come, and otherwise no card is read. While one
is pinned, every card is still read. An index by pin would end that, at the price of a new key for the index's format.

## A tombstone hid a rollout that was still being loaded

Seed 60513416 at `e1da9f1`, `endings`. An id with no calls, which the trainer had named with a `request_id`, was reduced to a tombstone after
a restore from a half-loaded archive. The tombstone had an empty branch for the new timeline, so the rollout's ending, which came later, was
never seen there. It now gets a branch only if there is something in it. We found it by running only the seeds whose shapes combine
archives, deletions and churn, or are otherwise rare, which is where the last sweep's failures had been.

## A key ended another client's request

Seed 50017550 at `452ee8e`, `error`. Two forks had sent equal requests, one with a key, and a restore owed both their replies. The one
with no key asked first and was given the other's call, which kept its key. So the keyed request counted as its retry, and it got 410.
Letting a request prefer calls without a key would mend that run, but not one where only the keyed call is owed. A call now takes the key of
whoever replays it, even if that is none, as it already did for another key.

## Two limits that a million seeds would have passed

To see what a longer sweep would meet, we measured how near each run came to the simulator's limits.

**The bound on a log's length** failed seeds 60802253 at `2854a68` and 50022133 at `2d37c8b`. Of 1,100 more that churn on one shard, most
of them long, two passed it, by up to 2.3 times. With the bound lifted they all ended soundly. Each restore adds a branch to a rollout's
record, which the simulator shelves five times a second, and its snapshots alone are as much waste as compaction allows. We tried credits for restores
and for the square of a rollout's length: the worst run still needed 0.85 to 2 times the bound. No formula tells a busy log from a runaway one, so the run now
does. A log that passes a quarter of the old bound must stand still once the traffic stops. In 404 runs forced to show that, all did within 8 s.
A run fails at once if a log grows by the whole old bound with no new call, or reaches 20 times it. With only that last guard, planted runaways took minutes.
Of 60 runs with a planted runaway, the old bound caught 10. The new checks catch those and two more.

**The scrub** reads 700 bytes at a time with small buffers, so one lap of a 250 KB log takes the 90 s that recovery is given (seed 909 just
before `e56b61d`). While a disk has flipped bits, the limit is now at least 30 s and two laps.

We also looked for a cheap way to make a seed faster. A sampled profile of 100 seeds is flat: the largest parts are the event loop itself (11%), decoding
frames (6%) and the collector (4%). Nothing was changed.

## Discarded rollouts kept their rows for two minutes

The outside check found this, and no seed could: the simulator shelves an idle rollout after 0.2 s. A rollout that a restore discarded has not
ended, so it stayed in memory for 120 s, where no sweep looks. Deleting the checkpoints before that restore gave nothing back meanwhile. It now leaves memory as an
ended one does. Shelving whatever the new timeline has not touched would be simpler, but the restored agents would then all have to be read back.

## An emptied copy kept its index

Seed 50044692 at `365ba27`, `book`. A restart reads the index's snapshot twice, and a bit flipped between the reads. The copy was then empty, and
was filled from a later start over the old index, whose stale keys nothing removed. A copy that does not reach its index's snapshot now clears the index.

## What a million seeds found

Seeds 100,000,000 to 100,999,999 ran at `498cab7` with the fix below, on Python 3.13, in 68 core-hours. Seventeen failed.

**The simulator did not run on Python 3.13.** At first 12,567 of 145,750 seeds raised a `TypeError`: `asyncio.create_task` now always passes a name, which
the simulator's loop did not take. The sweep was begun again. A seed's steps can also differ slightly between 3.11 and 3.13, so replay it on the Python that found it.

**Seed 100423025 at `498cab7`, `parent`: the oracle was wrong.** A restore discarded a rollout, and the trainer deleted the only earlier checkpoint at 7.39 s.
A probe in `upkeep._card` showed the shard dropping the rollout at 7.61 s, with no seal left, as it should. After a second restore an agent quoted one of
those calls, and its link was `unresolved`. The oracle asked only whether the latest restore's checkpoint had been deleted. It now also excuses a call
if an earlier timeline lacked it and outlived every older checkpoint. Asking only about that timeline's own base would be simpler, but would
excuse a shard that forgets while an older checkpoint is kept. `tests/sim/test_retention.py` plants that. The reference had promised the 410 with no end, and now says how long it lasts.
Seeds 100706987, 100707965, 100761720, 100895030, 100909122 and 100975041 are the same, by the same probe.

**Seed 100098238, `refusal`: the product was wrong.** A large row whose call gave up while it waited at the leader kept its place. It was later called
in, never came, and held its room for 4 s. Three such rows in turn kept a held reply out for 10 s, and a calm commit was refused after 8 s.
The simulator's dock holds one row, and the real one at least 1 MiB. A call's outcome or row now withdraws its offer, and that commit takes 1 s.
The first of the three had another cause: its outcome overtook its offer. So the leader also
[remembers the calls that gave up](bugs/an-outcome-overtakes-its-offer.md). Asking the book would not do, since a takeover loses arrivals and their rows would all come at once.

**Seven seeds, `moves`: the oracle was wrong.** It wanted the last reply on the new voters, after the shard had rightly freed it. The probe showed each release.

- In 100187554, 100548493 and 100591926 a restore had discarded the call, and its checkpoint was deleted, while the trainer still waited for the restore's
  answer. The oracle knew of restores only from those answers. It now has them from the control store.
- In 100098233, 100418513, 100700488 and 100979589 a rollout was deleted, a restore from an archive freed its id, and the id was used again. Another restore
  then went to a checkpoint from after the deletion. The oracle counted no deletion from an earlier timeline. Counting them all would be simpler, but would
  excuse losing the new rollout while it is live. It counts one only if a later timeline inherits it.

**Two seeds, `progress`: the simulator's limit was wrong.** In 100149330 a move had 447 KB to send at the seed's 5,000 bytes a second, which is 89.4 of the 90 s.
The limit for balancing is now at least 30 s and one such move. In 100483003 one limit covered the scrub's finding a flipped bit (31 s), the rebuild of that copy
under traffic (46 s), and another rebuild after a host was lost, which had 4 KB of 1.8 MB to go. The limit now starts again at the loss, if that had to wait for a bad disk.

## A second million

Seeds 200,000,000 to 200,999,999 ran at `2ec7ae1`, on Python 3.13, in 74 core-hours. No check of the five promises failed. Two seeds failed `progress`, both
while a copy was still being filled. Both were the simulator's, and both fail the same way at `0f3e9b8` on Python 3.11. There, both pass with only the two changes below.

- **200069967** drains two hosts of one shard, so it needs two moves in turn at 5,000 bytes a second, of 53 and 47 s. The limit allowed for one, as estimated at
  the start. It now allows each move its own length at the operator's pace, once, so a copy that starts over or moves back and forth gains nothing. The run ends after 117 s.
- **200647266** rebuilds a copy under traffic, in pieces of 700 bytes with 10 ms of latency. The copy gains 17.6 KB a second while the log grows by 15.5. A follower is sent one
  piece for each round trip, and the agents were using nearly all of that. With pieces of 1,400 bytes from the moment that the rebuild began, it took 16 s and the seed passed. A real piece
  has at least 1 MiB. The simulator already stopped its agents after 3 s for this reason, but only for a rebuild that began at the healing, and here the scrub found the flipped bit 20 s later. It now
  stops them for any rebuild. The run ends after 77 s, under the unchanged limit of 90 s. Its audit had failed under a longer limit only because the agents had gone on for minutes: listing 988 rows already takes 3 s at its page size.

Raising the limit would have passed the first seed and hidden a move that never ends. Lifting the slow settings at the healing would have given one fixed limit, and hidden the bugs that need them.

The same weakness is in the product in principle: a shard whose traffic fills one piece for each round trip leaves a new copy nothing to catch up with. With a round trip of 5 ms that would take at least 200 MB a second for one shard.

## Sweeps with samples

About 18,000 fresh seeds ran once the simulator [judged samples](judging-samples.md), over three commits while the protocol was still changing. None failed a check of samples' contents, and six failed others.

| Seeds run | At | Failed | What we found |
| --- | --- | --- | --- |
| 4,000 | `48ef222` | 300002800, `samples` | The oracle's. A delayed deletion landed between the audit's last listing and its last samples |
| 8,000 | `b4d2579` | 301006992, `refusal` | The product's. A refusal after a restore named a doubt from the timeline before. It passes there with only `db88b89` added |
| 6,000 | `70082d7` | 302000003, `book` | The product's. A query left the leader with an empty branch for a loaded checkpoint, and so it alone forgot that a rollout had been deleted |
| | | 302006093, `book` | The product's. Each restore stamped an unconfirmed call anew, while a copy may skip all but two restores in deriving a branch |
| | | 302003864 and 302005370, `leak` | The simulator's. It judged a log's length while it still padded that log, and a pass over the graves holds the log's start for as long as it takes. We first let it rest for up to 3 s at a time, which was not enough. Stopping the padding for the last 20 s passed, but a review found that too loose, since a log that shrinks only when idle would pass. The check is as it was, so such a seed can fail again |

The last four pass at `70082d7` with only their fixes added.

Then 40,000 fresh seeds ran at `0bab5f3`, and six failed.

| Failed | What we found |
| --- | --- |
| 912400821, 912801970 and 913004712, `refusal` | The product's. `db88b89` had cleared an ended timeline's doubts on one path only, and a `busy` refusal still named them |
| 912404750, `owed` | The oracle's. The restored agent sent the key of a call that had a child, which is a new call by the rules. The replies that were owed had other keys. The check now passes over just such a request, and judges the next |
| 912700028, `left_out` | The oracle's. It took a replay for used once it was written. That suits a checkpoint, which waits for sends, but the client's kernel took this one after the live samples had been asked for |
| 912700261, `guessed` | The product's. A lost worker left a call in doubt, and the trainer cancelled its rollout while the checkpoint was preparing. That settled the doubt, but a restore undoes an ending in a pause. The checkpoint listed the call as unconfirmed, so no row was wrong, yet `on_doubt=refuse` should have refused it |

At first we only wrote the last one down as a limit. It came again, as 913333821, the one failure of the next 40,000 seeds. Now the seal also looks at the few rollouts whose count of
unconfirmed calls falls after its epoch, and refuses for a call whose last doubt was a lost worker's. That refusal comes at the commit, since `prepare`'s question names no epoch.
We did not build the other way, in which the ending leaves the call in doubt until the pause is over. It needs a further step to settle the call then.

With that fix, one of 40,000 more seeds failed, at `e78eb13`.
**914344460, `fate`, still fails.** A worker had not yet heard that a pause was over, and sent a reply as held. The agent read it, but its acknowledgement was lost, so the ledger has it as abandoned
and unconfirmed, as for any silence at a reopening. The oracle allows that only for a reply that was ready before the pause ended, and this one was recorded 7 ms after.
We think that the oracle's window is too short, and have not changed it.

## Sweeps with rolls and adoption

Of 32,400 fresh seeds, two failed.

| Failed | What we found |
| --- | --- |
| 920351071, `seen` | The product's: a checkpoint's samples had a reply that the restored agent had left behind. A request on a worker whose gate had closed marked it so, from the next epoch. A request from a worker that was still open came later, and found it marked already. The mark is now moved to the earlier epoch, and the index of large rollouts keeps such calls until a request of the open epoch has had them |
| 920081545, `exact` | **Still fails.** A replay was cut, the agent had it all the same, and quoted it during a roll. The row is in the checkpoint as held, where the oracle expects it as delivered. A restored agent has the reply and never asks for it, so we see no harm to samples, but we changed neither the oracle nor the code |

Of the next 45,000, at `cbb0d23`, five failed.

| Failed | What we found |
| --- | --- |
| 921061381, `seen`, and 921051156 and 921092158, `left_out` | The product's. A reply was quoted or had a receipt before its worker reported the send. That delivers it, so a roll's seal did not wait for the report, and the checkpoint lacked the try's retry count. Of two equal replies, the wrong one was then superseded. The proof now notes the count |
| 921110063, `left_out` | A restored agent asked anew at the root, and only after its cut quoted the unconfirmed reply that it had there. The checkpoint leaves that reply out as `left_behind`, and the oracle expects it in. That costs one checkpoint a span, and trains on nothing unseen. See below |
| 921341924, `adoption` | **Still fails,** and we take it for the oracle's. A restore ended an adopter's source, and the adopter was at the engine for 0.4 ms before its own worker heard of that restore |

With both fixes, at `634d0bb`, three of 64,000 failed. The last two still fail.

| Failed | What we found |
| --- | --- |
| 922150428, `left_out` | As 921110063, with the quote in a pause. The oracle never takes an inherited unconfirmed call for left behind, and the product does |
| 922260427, `exact` | As 920081545, in a pause. One of two equal requests read the reply and reset, and the other, whose client had vanished, had it replayed at the reopening. The ledger cannot tell which send a quote proves, and takes the later one |
| 922131744, `exact` | The product's. A client had gone silent, and a roll's hold excused that. The hold was released before the worker asked for its permission, so it sent with no second look. The call became unconfirmed, where it could have been abandoned for certain, and no checkpoint delivered it |

Then seed 2835 failed in CI as those two `left_out` seeds had, and passed by itself. A script had patched `timing.SCRUB` inside a run that had patched it too, and the two were undone in the wrong order.
So whichever seeds that runner took next had other timers. We found it by playing that seed after every test, and comparing its counts. Each test now has the constants put back.

The oracle now also allows `left_behind` for a call that a checkpoint passed on as unconfirmed, under the same conditions as for a delivered one. The rule speaks of any call that came from a checkpoint, and a quote from
after a snapshot proves nothing of that snapshot. All three seeds pass.
A reviewer agreed, and found that the change could crash on a call that stays unconfirmed through two restores, which is mended. For such a call the oracle still misses a repeat of an ancestor's request in the middle timeline.

## How the last failing seeds were settled

Each is now a script, which no change of dealing can lose.

| Seeds | Outcome |
| --- | --- |
| 922131744 | [Fixed](bugs/reply-sent-to-a-vanished-client-at-a-release.md) |
| 914344460 | Settled: such a reply is `in_doubt` until it is quoted. `test_a_held_reply_whose_acknowledgement_is_lost_is_in_doubt` plays it |
| 921341924 | [Fixed](bugs/adopter-generates-after-a-restore.md) |
| 920081545 and 922260427 | [Open](bugs/row-is-held-though-its-agent-had-it.md), since another run looks the same |
| 302003864 and 302005370 | No leak. At `70082d7` the log's start kept moving, but a pass over 19 graves took about 3 s, and what was written meanwhile exceeded the check's bound. A script of that shape fails there in 3 of 24 seeds, and takes 20 s at the median. It now takes at most 2.5 s in those 24, with the check unchanged. We did not look for the commit that shortened the pass |
