# A reply that its agent never read is kept, where nothing tells (open)

**Found by** the drill's races and the independent check. Each case was then staged on real processes as a pair of agents.

**How it showed.** In each row, two agents send the same requests and need different answers. Both get the first one's.

| The agent that has the reply | The one that lacks it |
| --- | --- |
| Reads it and resets, as HAProxy does after every reply | Closes with it unread, which sends a reset too. Its call is in the checkpoint |
| Ends there, and is finished with no `last_call` | Was stopped before it read it |
| Made a side call, or is searching a tree | Ran its tool again, with no restore |
| Is restored, and compacts its history into a summary | The same, from a disk that lacks the reply |
| Draws two equal samples, and uses the second without quoting it | Uses the first |
| Is restored, and goes back a turn to try another way | Is restored from a snapshot that is a turn too old |
| Has a slow first try, while another client's equal one left | Gave up on its retry, and began again from the count 0 |

On the wire, the first row's two resets had the same flags, acknowledgement and window. A reset that overtakes the acknowledgement is the first row again. That call is unconfirmed, which guesses neither way.

**Cause.** A server sees what a client's kernel took, and never what its process read.

**Fix.** None is possible without a word from the agent or the trainer: a quote, an ack, a receipt or `last_call`. Parts that could be told apart are fixed:
[a pruned history](unread-reply-after-a-changed-history.md), [a reply that was stuck](briefly-stuck-reply-counts-as-the-earlier.md), and an agent that begins again after
tries that never came, which is [turned away](late-try-with-no-key.md) until its count has caught up.

**Cost.** None.

**What failed.** These were argued. Taking a reset after the acknowledgement for an unread reply would drop every unquoted call behind HAProxy. Training only on proven replies would drop
every side call and every last reply, and a trainer can already choose that by each span's `proof`.

**Test.** `tests/races/test_unknowable.py`, where each case `lacks` is expected to fail.
