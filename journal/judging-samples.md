# Judging samples in the simulator

## The problem

Two million seeds passed while samples trained on replies that no agent had read. The simulator never built a sample, its agents read
a reply at the moment that their kernel took it, and a restored agent always repeated its request unchanged. Its sockets stopped with their
worker, and its oracle excused a lost worker's bytes in a pause. Tests from outside found what each of those hid.

## What an agent is

Each agent now has its own event loop, as a keeper or a worker does. Freezing that loop leaves its kernel taking replies, and killing it
loses whatever it had not read. A flag on each connection would have been less code, but a frozen agent's timers and its parallel requests must stop too.

## What the oracle may demand

| Option | Why not, or why |
| --- | --- |
| Train on exactly what the process read | No ledger can do it. A stopped agent in a live rollout looks like one that has read its reply |
| Run a second copy of the rules on the ledger's log | It would share the ledger's view of what arrived and when, which is where the unreadable checkpoints came from |
| Bounds, from what clients and trainers sent | Chosen. For each call, a reason to leave it out must hold, may hold or cannot. It was written from the documented rules, before reading the code that judges |
| Exactly what the process went on from, where that can be known | Chosen as well. It applies to one agent's rollout that was cancelled or ended with `last_call`, and would catch a mistake in the rules themselves |

Bounds can be so wide that they catch nothing, so each rule has a planted bug. The first shapes missed four of those in about 100 seeds
each, because the clients were too tame. No first try ever arrived after its retry, an old snapshot was only one turn old, and a
request that waited in a frozen worker was always handled before that worker heard of the restore. Requests are now held up on the way and inside
the host, and snapshots are up to three turns old.

## What it found

- **A reply that only a quote delivered lost its retry count.** An agent sampled twice, read one reply, reset, and quoted it during a pause. That put the
  call in the checkpoint with a count of 0, so the checkpoint's samples trained on its unused twin. Any send that may have arrived now notes its count.
  We did not also date the proof into that checkpoint: the snapshot may be from before the agent read the reply, and a proven call is not left behind by a rerun.
- **The roll call waited for a worker that had been dropped.** With a worker's port blocked, one script seed in 79 took over 5 s to commit a checkpoint. It now
  ends once none of its silent workers counts, and all 79 pass.
- **Compaction could loop without yielding** if a pass moved nothing. Only a planted bug in the index led there, and it hung the tests.

The oracle was wrong four times. It took a 503 `timeline_ended` for the 410, wanted an ack to count for a deleted rollout, wanted a send at a reopening to stay in doubt when its client went silent,
and did not allow for a fenced worker that still sends after a third try has taken its reply.

## Excuses that went

`may_be_forgotten` excused an `unresolved` link to a discarded call if anyone had ever asked to delete that rollout, even in vain or later, or if the restored
checkpoint was ever deleted, even with an older one kept. A cluster now never forgets such a call, so only another cluster's calls are excused.
No reply that arrives during a pause is excused any more.
