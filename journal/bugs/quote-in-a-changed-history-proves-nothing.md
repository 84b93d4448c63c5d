# A quote in a changed history proves nothing (partly open)

**Found by** a model checking a record of clients' requests.

**How it showed.** A loop had a clock in its system prompt, pruned or kept a window, with no fault and no restore. Of two draws, the one that it threw away was trained on. A cancelled rollout lost every reply as `unproven`.
A reply whose acknowledgement was lost stayed unconfirmed, though the next request had it whole.

**Cause.** The shard knew which call such a request goes on from, and used that only to spare it after a restore.

**Fix.** It proves that call, as `previous_response_id` does, if the reply is whole, fits better than any equal one and was given by no discarded call. It must also follow the same turn or the same replies, or else have a first line
of 16 bytes that no other call gave. A reply becomes a row in this way only if no other call gave it. A prompt of ids must have the reply's last 12 ids and more of it than of any other, and about two dozen to make a row.
A cut reply of messages proves the one delivered call that answered the turn before it and has the same first 16 to 32 bytes.

Before the rule for cuts, in 8,000 stories in which an agent may draw again and keep the first reply, those that lost a used reply as `superseded` fell from 2,635 to 2,146, and as `unproven` from 3,898 to 1,434.

**Cost.** One more comparison of equal replies for an unresolved request. Earlier releases' calls stay as they were proven. The rest follows from treating these loops like any other. If two equal requests' replies were both used, and nothing shows that of the later one, it is now
the one that is superseded: 89 of 20,000 stories, nearly all with forks. A cancelled rollout with no `last_call` no longer drops an old agent's calls along with all the others. A restored window whose whole request recurs gets a new call where it was replayed one, which cost a read reply in 4 of 2,000 long stories.

**What failed.** At first these proofs counted after `last_call` too, and stories that trained on an old agent rose from 1,090 to 1,249 of 20,000. Ranking every likely source above its equals, proven or not, trained on more dropped draws of ids than before.

**Still open.** Any other edit proves nothing, since the ledger's digests fit every draw at that point alike. The later draw is then trained on, and a cancelled rollout loses the replies since its last proven one.

**Test.** `tests/core/test_changed_quotes.py`, in which one case of `test_so_it_is_if_the_agent_edits_it` is expected to fail.
