# previous_response_id

## The problem

A Responses client may name its last reply in place of resending the history. The request can land on any worker, also
after a restore, and workers store nothing.

## Options

| Option | Against it (argued) |
| --- | --- |
| A cache in each worker | The next call is usually on another worker. |
| The whole history in each row | Storage grows with the square of a rollout's length. |
| List the rollout's rows | Reads every branch and every abandoned call. |
| Read the call's verified ancestors | One more round trip to the shard, and a row to open for each turn. |

We read the ancestors. Rows are deltas on the verified parent, so they hold exactly the history. The rebuilt request
then takes the ordinary path. With 29 turns and 130 KB, rebuilding and fingerprinting took 1.9 ms, against 0.7 ms for
the same history sent whole (medians of 7 runs, on a heavily loaded machine, without the shard's reads). Only calls that
use the field pay this.

## The id narrows the match, and does not replace it

The shard still compares the hash chain, but with the named call alone. That settles equal replies, and it keeps the
link honest. OpenAI does not carry `instructions` or tools over, so a client that changes them gives the model a
history that the parent never had. We could have inherited them, but the agent would then behave otherwise than it does
at OpenAI. We could have called the link verified, but a child's row omits all that comes before its parent's reply,
and would lose the new instructions. So the link is unresolved and says where, and the named call still counts as
quoted.

`instructions` and a system item both become a system message, and only the second is inherited. The stored request
has one key that tells them apart.

The shard checks the id again at arrival, since a restore may come between the two steps. The id is part of the
request's digest, or a retry that follows one of two equal replies could be answered with the other's child.
