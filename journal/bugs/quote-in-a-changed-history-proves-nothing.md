# A quote in a changed history proves nothing (partly open)

**Found by** a model checking a record of clients' requests.

**How it showed.** A loop had a clock in its system prompt, pruned or kept a window, with no fault and no restore. Of two draws, the one that it threw away was trained on. A cancelled rollout lost every reply as `unproven`.
A reply whose acknowledgement was lost stayed unconfirmed, though the next request had it whole.

**Cause.** The shard knew which call such a request goes on from, and used that only to spare it after a restore.

**Fix.** A request of messages proves that call, as `previous_response_id` does, if the reply is whole, fits better than any equal one and was given by no discarded call. It must also follow the same turn or the same replies.
For a call that is already delivered, a first line of 16 bytes that no other call gave will do in place of that. A reply becomes a row in this way only if no other call gave it. Turns that the call's own request had are an example, and prove nothing.

**Cost.** One more comparison of equal replies for an unresolved request. The rest follows from treating these loops like any other, and was counted before the rules under "What failed" were undone.
If two equal requests' replies were both used, and nothing shows that of the later one, it is now the one that is superseded: 89 of 20,000 stories, nearly all with forks. A cancelled rollout with no `last_call` no longer drops an old agent's calls
along with all the others. A restored window whose whole request recurs gets a new call where it was replayed one, which cost a read reply in 4 of 2,000 long stories.

**What failed.** At first these proofs counted after `last_call` too, and stories that trained on an old agent rose from 1,090 to 1,249 of 20,000. Ranking every likely source above its equals, proven or not, trained on more dropped draws of ids than before.

A model testing the change from outside then broke it in six ways.

| What went wrong | Outcome |
| --- | --- |
| A request that was open at `finish` made every call after `last_call` count, since only rows were searched for changed quotes | A call whose own history had changed is now taken to be loosely quoted |
| A few-shot example proved an equal reply, and made a row of one that no client had received | The rules on examples and on first lines above |
| In a prompt of ids, an example that ended like a reply proved it | Proof by a reply's last ids was undone |
| An old agent's ids proved an owed reply, so the restored agent got no replay | The same |
| A dropped draw that began like the used one's edit was proven | Proof by a cut reply's first 16 to 32 bytes was undone |
| A call after `last_call` that an unanswered request had quoted exactly became `unproven`, in a stored checkpoint too | Open |

**Still open.** An edited reply and a changed prompt of ids prove nothing. The later draw is then trained on, and a cancelled rollout loses the replies since its last proven one.
The table's last case leaves out a call that was read. Its fix is to store with each proof whether it was exact, which changes the record's format and was not tried.

**Test.** `tests/core/test_changed_quotes.py`. The cases of ids, `test_so_it_is_if_the_agent_edits_it` and `test_but_an_exact_quote_with_no_reply_counts_beside_a_changed_one` are expected to fail.
