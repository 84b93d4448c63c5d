# Dividing the endings among ranks

A trainer has several ranks, each of which wants its own share of the ended rollouts, and a job may come back with another number of them, on a cluster of another size.
With one cursor for the whole feed, each rank had to read every ending. After a load no cursor meant anything.

## Who reads what

| Option | Why not, or why |
| --- | --- |
| Ranks divide the shards | Each poll would ask an eighth of them. But a group's rollouts lie on different shards, and the division would change with the cluster's size |
| The cluster keeps each reader's place | It would have to go into checkpoints, and be fenced against old trainers. A cursor in the trainer's own state has neither problem |
| **A hash of the group, and each shard filters by id** | It keeps nothing. A shard passes over up to 1,000 ids in its index for a page, and reads records only for the rank's own |

Every rank then polls every shard, and an answer from a shard is a log entry. Eight ranks that poll ten times a second would add 80 entries a second to each shard,
beside the 300 of its calls in a run of 100,000 on 128 shards (an estimate). So a waiting request gets `Wait`, which costs no entry, unless the shard has one of that rank's endings or a hundred of others'.
A follower that has caught up asks at most ten times a second, and ranks start at different workers.

## Changing the number

Old ranks are at different places, so what is unread is not a suffix of a shard's list.

| Option | Why not, or why |
| --- | --- |
| The new cursor holds the old ones | They nest with each change, and after a load they speak of shards that are gone |
| Go back to the slowest rank | Endings would be trained on twice |
| **A place, and a list of the unread endings before it** | A repartition asks once where each ending is, and the cursor shrinks as the list is read |

The place is that of the new rank's own last read ending, and not the highest of any rank, so dividing as before leaves no list at all. The list is written as gaps, with the next one last, so
that each line of the feed gets its cursor by cutting the text. Since every line has a cursor, an answer is sized to about 4 MiB of them.

With 24,000 endings on three hosts, of which one of two ranks had read none, a repartition took 1.2 s, whether to 2 ranks or to 1,024. The two cursors were 12 KB each, and listing their 12,208 endings took 1.7 s.
It reads the record of each ending between the slowest rank and the fastest, or after a load of every ending.

## Across a load

The first plan put the numbering in the manifest, the place in the saved rollout, and a `former_place` in the branch, to be copied by the import, the stowing and each restore.
Putting both in the `Ended` fact needs none of that, since every one of those already carries the fact. Only the save stamps it, and not when it saves a loaded checkpoint.
The old shard follows from the id and the length of the cursor.

One trap remained: a save reuses the unchanged parts of the last one, which an earlier release wrote without places. The manifest now says whether it has them.

Cursors from another history are noticed only if the checkpoint has a loaded ending to compare with. If it has none, everything is unread whatever they say, so the answer is still right.

## A dead shard

The feed asked all shards and failed with any. Now each is asked by itself, and one that is silent keeps its place in the cursor.

- **How long to wait for it.** A quarter of a second was the first idea. A shard that is only slow would then be dropped from every answer for as long as the others had endings, and never be read.
  So the wait is the 2 s after which a worker gives up on any answer. The others are polled meanwhile, so they are at most that late.
- **What the answer says.** A 503 would stop the feed, so `unanswered` names the shards. At first `more` stayed false, lest a loop that reads until it has caught up go on for ever, and `follow(wait=False)` stopped 10 s after it began.
  That was wrong: such a loop took a part for the whole, and one that had trained for 10 s did not even wait out a takeover. Now `more` is true, each such answer takes 2 s, and the client raises after its timeout.
- **A shard that dies between the listing and the samples** would still stop a follower, whose cursors are in a row. After a second it lists again from its last cursor, and drops the reading if those endings are missing. A time limit alone would never let a very long rollout through.
- **A host with no power** cost each new `follow` 2.5 s or more, since its eight transports each found that out anew. Four ranks that called it for every 40 endings fell 5 to 12 s behind, in the median. The transports now share whom they lost in the last minute, and the median is 0.5 s.
- **A wrong guess.** Endings were first given in the order in which shards answered. Three tests expect the same order from any cursor, so an answer is put together by shard.

The simulator's trainer reads with one to four ranks that stop anywhere, change in number, and go back with each restore and load. No seed failed, of 300 usual ones and 300 that lean toward loads. Three planted bugs of `repartition`
were caught by seeds 10, 17 and 34. A fourth, which renumbers a loaded checkpoint when it is saved again, escaped a search of some minutes, and has a test on real clusters.
