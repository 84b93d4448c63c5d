# A redone turn that was read and quoted is no row

**Found by** a model testing the ledger from outside, and then by the drill, in some runs only.

**How it showed.** A memory image did a turn again after a restore, and got the same plain text. It read that, reset the connection, and went on from it.
The call stayed `abandoned`, so checkpoints lacked it and samples masked it.

**Cause.** [The fix of a wrong link](verified-to-an-equal-call.md) let no request settle a fate if an old agent could have sent it. The same happened to a draw with which a longer one begins.

**No answer is right in both runs.** In one, the image reads the reply and quotes it. In the other, that reply is lost, and the old agent quotes its own. The image is a copy of the old agent, and
they were given the same text, so they send the same bytes. The call must be a row in the first run, and must not be in the second. Only something in the reply that the agent keeps could tell them apart:

| It could be | But |
| --- | --- |
| The text | That changes the reply |
| A tool call's id | That is the mark, and plain text has none |
| The reply's id, or a header | A stock SDK sends none back. Receipts and `Rollbook-Parent` do |
| A cookie | Node's `fetch` keeps none, so its absence shows nothing |
| The connection | A send is in doubt because that was lost |

**Fix.** The first run needs no mistake, and the second needs an old agent that nobody stopped, a shared key and a reply that is lost and not yet retried. So a request delivers the only present call that it fits, if this life sent that reply to its key and URL and
all of it left. Beside a longer draw, it does not overrule the trainer's `abandon`. The link stays `ambiguous`.

**Test.** `tests/core/test_lookalikes.py`, `TestARedoneTurnWhoseSendIsInDoubt`. `tests/core/test_links.py`, `test_turns_in_doubt_that_a_memory_image_does_again_are_rows`. Both runs are in `tests/sim/test_known_bugs.py`.
