# Forks

## The problem

Best-of-n and tree search run several agents on from one snapshot, and give each its own reward. In one rollout they would share a key, a reward and an ending.
In new rollouts, each first request was `unresolved`: token-in mode rendered the history afresh, so it lost the sampled tokens and their routed experts, and nothing said where the rollout came from.

## The options

Only the chosen ones were built, so the others have no numbers.

| Choice | Options | Why |
| --- | --- | --- |
| The history | Share the parent's rows, or **copy them** | A child is mostly on another shard. Sharing would need counts of references across shards, for deletion, restores, rewinds and archives |
| The copy | Every ancestor, or **one flattened row** | One row is one fact, so no takeover leaves half a child, and no other call of the parent can be linked to |
| Its id | One of its own everywhere, or **the call's, with another name only in archives** | Links, marks, `Rollbook-Parent` and `previous_response_id` then work with no translation. Only an archive finds rows by id alone |
| Its state | Delivered with a flag, or **a final state, `FORKED`** | Tallies, listings, proofs and budgets all ask for `DELIVERED`, so they skip it unchanged |
| A request for many children | Atomic, or **one entry for each** | A repeat finishes the rest, and needs no transaction |
| A child's model server | The parent's, the least loaded, or **the parent's while it has room** | It may have the prefix cached, but a whole tree must not run on one server |

## The cost

Forking a history of 33 turns, 450 KB and 117,000 tokens took 44 ms for one child, 61 ms for 8 and 128 ms for 64. Those are medians of five, with 3 hosts on one shared machine.

## What had to know of it

- A restore frees a child's id, and its prefix then counts as a discarded reply. The id may be forked again at a later call, whose history has the first one's mark. So a prefix's mark never refuses a request.
- A rollout's first call settled whether it was in its first life. A prefix has no request, so that is now its first own call.
- Listings drop a row whose parent they have not seen, and rebuild tokens from earlier rows. So a row says when its parent is the prefix, which is read only then.
- An archive's reader checks that parents come first. It took the prefix's other name for a missing parent, and called sound archives damaged. `tests/archives/test_stories.py` found that on its first run.
- A load filed the prefix under that name too. A restore files calls afresh, which hid it, but the loaded checkpoint's own samples got `calls_lost`. The black-box harness found that, and the stories now read each checkpoint once loaded as well.

## The same agent, with and without forks

Scripted agents of 8 turns ran once in one rollout, and once moving to a child at random turns. They used every dialect, token ids, tool calls, images, prefills, stop strings, pruning and a judge.
In chat mode, 1,107 calls and 327 forks showed no difference in tokens, masks, logprobs, weight versions or experts. Two other things were wrong.

- A fork at a call that continued a cut reply has no steps, so the child blamed any changed history on its tools. Such a link now has no `detail`.
- An agent that sends its history as item references got 400 in any child forked after its first turn. The prefix now has the place of each earlier reply among its messages. Copying the replies would have doubled their text.
  Replies before an unresolved link were still not found, since a row did not say which references it was made from. A row with its whole history now has each item's place, as a slice of one field,
  because an agent that prunes may drop some of a reply's items or merge two replies.
