# Lineage at the shard

**Decision:** a call's parent is resolved by the leader of its rollout's shard, in the same log entry as its arrival.
Workers keep no index. The options were argued; only the costs quoted were measured.

## The problem

A continuation can reach another worker less than a millisecond after its parent's reply. Retries make several equal
candidates. Seeing one candidate does not prove that there is only one, so a stale index gives wrong links, not just
missing ones.

## Options

| Option | Verdict |
| --- | --- |
| An index in each worker, fed from the ledger | Must either catch up on every call, which is a round trip anyway, or answer `unresolved` for the fastest agents |
| Pin each rollout to one worker | Load balancers and SDK retries do not cooperate, and a worker's death moves the problem to the worst moment |
| Shared files under a lock, as NeMo Gym does | One file system, and two fsyncs a call. Measured at 16.3 ms of CPU a call |
| Read at the leader, with no log entry | A deposed leader could answer. The repeat rules also have to write |
| **One replicated step at the leader** | One more quorum write a call: 0.7-1.5 ms at the median in the bake-off, against a 5 s generation |

The same log orders a cancel, a retry seen by another worker and the permission to send. That removes the question of
who noticed a client leaving: whichever entry is first wins.

## The log holds decisions, not commands

Logging commands and applying them on every copy is the usual way. But then the repeat table and the parent rules are
part of the stored format, and fixing a rule would change what an old checkpoint means. So the leader decides, and logs
facts such as "arrived, with this parent". Followers also skip the look-up.

The leader applies facts before they are confirmed, so that the next command sees them, and answers only afterwards.
A deposed leader that has to drop its last entries folds its book again from the file. That is rare, and it is off the
path of a takeover, where nobody drops anything unless they were too slow to be heard.

## Smaller choices

- **Discarded calls compete with live ones.** If a client echoes the tool-call ids of a call that a restore discarded,
  and a live call has the same text, the answer is 410 and not a link to the live one.
- **Reasoning, if echoed, must match.** Dropped reasoning is a spelling; different reasoning is an edit.
- **A failed replay changes nothing.** A call in doubt stays in doubt, and an owed call stays owed. A repeat suggests
  that the first send was lost, but an equal request from a sub-agent looks the same.
- **An owed call can be quoted.** A harness that kept the reply outside its snapshot links to it, and settles it.
