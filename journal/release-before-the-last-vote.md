# Release before the last vote

**Decision:** `commit` first releases the held replies and reopens, then collects the votes, seals the shards and
writes the decision. Every option here was argued, not built; the simulator and the drill test the one chosen.

## The problem

A checkpoint must hold the held calls whose client stayed, and no others. But clients leave all the time: in the target
run, hundreds do during one pause. Any design that decides who stayed and *then* sends has a window between the two.

How real is it? Five recording gateways were measured with a client that hangs up between the model's reply and the
gateway's. Every one kept rows that no client saw: 17 of 44 at best, 42 of 42 at worst.

## Options

| Option | What goes wrong |
| --- | --- |
| Textbook two-phase commit: vote, decide, release | A client that leaves after the vote is a phantom. A worker that has voted must wait for a dead coordinator, which breaks the 30 s bound |
| The same, with a last sweep of the sockets | Shrinks the window to the decision's latency and does not close it. Probing 2,000 sockets takes 2.2 ms (measured), but the decision takes a round trip more |
| Never put a held call in a checkpoint | Exact, but it is not what was asked for, and a restore regenerates 2,000 replies |
| Wait for generations to finish | The p99 generation takes 80 s |
| **Release, settle, then vote** | A refusal can come after the replies have gone |

Held replies go out whether the checkpoint commits or not, so the release needs no decision. Once it is done, "stayed
and took the reply" is a fact about the past. A worker whose timer fires simply reopens and can no longer vote yes.

The price is that `prepared` promises nothing, and the trainer keeps the previous snapshots until `committed`.

## What a checkpoint is

The first definition was "stamped E or earlier, and delivered at the seal's log position". That needs the position of
every delivery, and a second comparison in every reader. Instead, the seal raises the shard's lowest open epoch, and a
late quote or ack is stamped with that. `delivered` is final, so membership is `stamp <= E` for ever after. Counts and
digests are kept per stamp, and a seal adds up one number per epoch.

## Fencing without a round of its own

The plan was for a lost worker to leave the roster only once every shard had fenced it, which needs an owner and a
second write. Now eviction is one compare-and-set. Every request to a shard carries the version of the run's record
that its sender knows, and a leader catches up with that before it answers. `prepare` has to ask every shard for its
doubts anyway, and that question is what fences.

One hole cannot be closed by any message: a worker that freezes with a permission in hand, and wakes after it was
fenced. A permission older than 2 s is asked for again, and eviction takes at least 3 s, so what remains is a freeze
between two adjacent statements.
