# Evidence outranks the socket

The rules for samples here were replaced: see [proofs](proofs.md). Those for unconfirmed calls stand.

**Decision:** a call's fate stays what the socket showed. Beside it, the shard notes what the agent's later requests and the
trainer say, each with its epoch, and samples and checkpoints are judged by that. `core/shard/inference/evidence.py` notes it, and `verdicts.py` judges.

## The problem

The ledger took "the client's kernel acknowledged it" for "the agent saw it", and took "the client reset" for "it did not". Tests
from outside, with real agent processes, showed both to be wrong with default settings.

| The agent | Before | Now |
| --- | --- | --- |
| Was frozen before `prepare`, and reran a tool after the restore | An unseen reply was trained with the reward, in 67 of 100 rollouts | It is `left_behind`, and the shared turns move to the real branch |
| Was stopped while it waited, and finished with the true `last_call` | 20 of 20 unread replies trained | 0 of 20 |
| Read its reply and reset the connection | 5 to 8% of those replies were missing from the checkpoint, and 20 of 20 such agents got 410 after a restore | 35 of 1,631 were unconfirmed, and 0 of 20 got 410 |
| Vanished in the second before a send | 5% of vanishings left a lasting doubt, which refused 14 of 16 checkpoints | 25 of 400 left one, and 0 of 3 were refused |
| Had only a first call, still generating | It was not listed to resume | It is, with no `last_call` |

A million simulated seeds had missed these, because the oracle also asked what the kernel had, and never built a sample.

## Where the evidence lives

A checkpoint is a stamp and copies nothing, so anything learned later must not show in it. All options were argued, not measured.

| Option | Verdict |
| --- | --- |
| Work it out when samples are read, from the calls alone | The call that shows that the agent went another way may itself be abandoned, and so in no checkpoint or archive. The sign would be lost at the next restore |
| Derive it in the fold, from facts that the log already has | No new facts. But a copy that folds an old log would find unconfirmed calls in old checkpoints, and one that starts from a snapshot would not |
| A list of unconfirmed calls in each seal | Simple, but 70 bytes a call in every snapshot for every kept checkpoint, and it does nothing for the other two reasons |
| **New facts, which switch a flag on the call from an epoch on** | Chosen. A flag is the tuple of epochs at which it changed, and is empty for nearly every call. A restore and an archive take its value at their epoch |

An ordinary call writes nothing new. A rollout's first call adds one fact, and so does its first quote after a restore.

The seal must count unconfirmed calls without reading any rollout, and a restore must take away those of rollouts that it cancels. So the
summary counts them by rollout number, as it does unended rollouts. That is also the index for listing them.

## Choices within the rules

- **A request that arrives in the pause proves nothing for that checkpoint.** The agent may have read its reply after its disk was copied.
  Counting the quote would have kept exactly the replies that a disk restore loses.
- **All roots share a parent.** An agent whose first reply was unseen starts again with a prompt that has the time in it. The price is that
  a one-turn side call needs an ack, [unless a later reply is proven](bugs/side-calls-are-dropped-after-a-restore.md).
- **Unresolved calls share one only if they [quote the same reply](bugs/unread-reply-after-a-changed-history.md).** With a harness that edits its history, every call is unresolved and unproven,
  and one new call would have left the whole rollout behind.
- **"Since" means since the restore,** and not since the agent went another way. A quote after the restore shows that the restored agent has
  that branch, whatever it repeats later.
- **A replay can be a repeat too.** Only new calls counted at first. The outside check found that a request with two replies, repeated from an older
  snapshot, was replayed the childless one, and the other's whole branch was trained: 11 of about 450 random stories. A replay of an owed call does not count.
- **A replay counts once it is taken,** and not when it is asked for. [A later repeat](bugs/unread-replay-is-trained-on.md) can undo it.
- **A late ack dates from the send that it proves.** Dated from the ack, a `last_call` that had been cut off came after every other delivery,
  and nothing was `unproven`.
- **An owed reply whose replay is cut off is unconfirmed.** Otherwise an agent that read it and reset would get 410 after the next restore.
- **A reply whose end never left the machine is not unconfirmed.** That one is known.

## Rollouts with no snapshot

| Option | Verdict |
| --- | --- |
| The restoring worker cancels each one afterwards | Not atomic. If it dies, they stay live with no agent |
| Reserve each ending's place in the feed at the commit | A follower's cursor can pass that place before the restore, and it would never report them |
| **The shard keeps their numbers with the seal, and the restore gives each a new place** | Chosen. The restore still reads and writes no rollout |

## The checkpoints whose samples could not be read

A call entered the gate in epoch E, and read the epoch one turn of the loop later. If the gate closed in between, the call was in
checkpoint E and its quote was dated E + 1. With two equal requests its parent then lost to the twin, and building the samples raised. That was 9
of 90 checkpoints under best-of-2, and is now 0 of 30. The epoch is read on entry, and a delivered child now counts as a quote whatever the date says,
which makes the stored checkpoints readable.

## Wrong guesses

- [Earlier](what-tcp-shows.md#the-last-second-before-a-reopening) we chose between guessing and refusing, and took refusing to cost little
  "if the trainer watches the status". It took a third answer, which is to commit the question and let the restored agent settle it.
- We thought that the window for a doubt was the second before a reopening. It is the second before any send.
- Naming a rollout in `without` and then ending it in the same epoch counted it in the ledger and not in the archive. The test that runs every
  case through both found that.

## What settles an unconfirmed call

If a client resets or goes silent after sending has begun, nobody can know whether it has the reply. Checkpoints and archives keep such a call apart from their rows, and count it in
`counts.unconfirmed`, until one of these settles it:

- A request that quotes it, or an `ack`, makes it `delivered`.
- An `abandon` discards it. After a restore, so does a new call with an equal request and no other key, unless that repeats a request that was open in the checkpoint.

After a restore, an unconfirmed call is in no list of calls and no sample. Read it with `GET /v1/calls/{id}?include=messages`, where its `fate` is `unconfirmed`.
Once its rollout has ended, it is no longer counted or listed, and an ack gets 404. It is kept until the rollout is deleted.
