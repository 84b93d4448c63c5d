# Prefills, stop strings and item references

Three habits of real harnesses lost their links, although each prompt extended its parent's tokens exactly. A probe with a mock server showed
them: a prefill on every turn gave `reply_unknown` and one sample a turn, a stop string that was put back gave `reply_edited`, and the `ai`
package's `item_reference` got a 400. No stored fingerprint was allowed to change.

## A prefill

A last assistant turn may be an earlier reply that was cut, or the harness's own words. Only the shard can tell.

| Option | |
| --- | --- |
| Leave the last turn out of the quote | Loses the link to a cut reply, which worked |
| Try the whole quote, then the one before it | Gives a wrong link when a harness trims a cut reply, as Anthropic's API makes it do with trailing spaces. The grandparent matches |
| **The same, unless the client has had another kind of answer to those very turns** | Two different prefills of one history leave the second unresolved. Never being wrong outranks that |

A rollout's first call stays `unresolved` if it has a prefill, since a root has no assistant turn and that one may be from a lost cluster.

A row has only the messages after its parent's reply, and the worker is not told which quote matched. Telling it would have changed a message
that every call sends. Storing the whole request is quadratic. So such a row has the messages after the earlier of the two turns, and that turn's
number, and a reader cuts its parent's history there. Continuing a cut reply now stores the turn before it once more.

## A stop string

Stripping a request's stop strings from its last assistant turn needs nothing stored. But it would verify an echo whose stop string the model
never wrote, and some harnesses append theirs to every reply. So the reply's mark gets a second chain, only when the engine says that a string ended it.

## Item references

An item's id already held its call's id. The latest call's ancestors are usually all the others, so one question to the shard finds them. Each
break in the line costs one more. A reference in the last turn names the parent, as `previous_response_id` does.

## Costs

`journal/experiments/habits.py`, one run on a machine with a load of about 19, where figures differ by a third between runs. These are microseconds of CPU.

| History | 4 KB | 256 KB | 4 MB |
| --- | --- | --- | --- |
| Reading a chat request whole | 67 | 1,086 | 16,585 |
| With a prefill | 90 | 1,144 | 13,152 |
| Reading a Responses request | 111 | 1,093 | 19,722 |
| With item references, once their rows are at hand | 93 | 1,438 | 15,466 |

A request with a prefill is always read whole, where others go on from the worker's bookmark.

References cost a read of every earlier row. Through a cluster, on a machine with a load of over 100, the 12th, 100th and 400th short turns took 20, 21 and 61 ms
with references, and 13, 15 and 28 ms with whole items. Each is the median of ten calls in one run. The `ai` package 7.1.24 at its defaults, and a real vLLM 0.32 with
each of the three habits, gave one sample a rollout.

## A prefill's parent

| The prefill is | The parent is |
| --- | --- |
| An earlier reply, such as one that was cut by length | That call |
| Anything else | The call that the history before it quotes |
| The request's only assistant turn, and no earlier reply | Unresolved. The rollout is still one sample |
| Sent after those same turns were answered with no prefill or another one | Unresolved, since it may be that answer with an edit |

If the model added nothing to a prefill, sending that prefill again is no quote of the empty reply, since a client that never had the reply would send the same.
