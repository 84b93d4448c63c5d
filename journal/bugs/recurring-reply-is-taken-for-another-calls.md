# After a restore, a reply that recurs is taken for another call's (partly open)

**Found by** a model comparing random stories on real processes with the release before.

**How it showed.** Of 2,000 stories, that release dropped a read reply in 56 and trained on an unread one in 67. Now it is 29 and 23, but 12 of those are new. Six of the 12 are [cut replies of ids](cut-reply-of-ids-is-taken-for-another.md). The rest are the first three kinds here.

| Kind | Cause | Test, which is expected to fail |
| --- | --- | --- |
| A reply in messages is edited to equal an unread one | Only the unread call gave it as it is quoted. It is open if the reply has lost its start, or the turn before it is pruned or recurs. No whole fix is possible, since an agent that read the last reply and keeps a window of one sends the very same: the test has both runs | `test_nor_is_it_if_the_turn_before_it_is_pruned` |
| A side thread's window recurs with its results | A discarded call's history ends so too, and fits better behind a worked example. Where both threads have one system prompt no fix is possible, since the old agent sends the very same: the test has both runs. Leaving it out is the safer error | `test_a_side_thread_whose_window_recurs_with_its_results_is_not_taken_for_an_old_agent` |
| Each prompt of ids ends in a turn that the loop does not keep | Equal replies are told apart by the end of their prompts, which no later prompt has | The two with `closing` in `tests/core/test_recurring_ids.py` |
| A window's turns have fewer than 8 ids | The end of a prompt then reaches into the reply that the window dropped. | `test_a_window_with_short_results_loses_no_reply`, in that file |
| The calls of ids are from before an upgrade | They do not record the turn that they answered. Six of 1,000 stories that were upgraded before their restore went wrong in a way that neither release does alone | `test_a_window_from_before_an_upgrade_brings_back_no_unread_reply`, in that file |
| A restored agent cuts its reply to equal the discarded one, and gets 410 | An old agent sends the very same, so no fix is possible. Each release did so in 3 of 600 other stories | `test_and_one_that_was_cut_to_equal_it_in_a_history_with_no_other_change` |

The other tests are in `tests/core/test_changed_histories.py`.

**Fix.** For a cut reply in messages only. If no call that gave the quoted reply answered the turn before it, the source is a call that did, and whose reply begins like it. Two edited replies that read the same
are no longer taken for one if they follow different calls' turns, and an edited quote shows a restore that the call at its point was read.
See `test_a_reply_that_is_cut_to_equal_an_unread_one_is_not_taken_for_it` and `test_nor_for_an_earlier_one_whose_next_call_was_read`.

**Cost.** It was compared with the code before on 40,000 fresh stories, together with the fixes for [an old agent after a redraw](old-agent-that-prunes-goes-on-from-a-discarded-reply.md) and [a wrong link](pruned-ids-are-verified-to-an-ancestor.md).
420 got better and 6 worse: three train on an old agent, two drop a read reply and one trains on an unread one. Of the 13,178 in messages, those that train on an unread reply fell from 201 to 148, and those that drop a read one from 313 to 155.
None of 2,000 stories on real processes got worse. A quote whose givers all answered other turns now costs a look at the latest 1,024 calls.

**What failed.** Each of these was written and run on about 10,000 stories of its kind. None was kept, as each spoils more than one story for every 50 that it mends.

| For | Attempt | Result |
| --- | --- | --- |
| A reply that has lost its start | Take any reply at that turn for the source | About 40 more mended, and 4 more spoiled |
| A pruned turn | Go by the earlier replies alone | 13 more mended, and 4 more spoiled |
| A closing turn | Rebuild each call's prompt from the new one's closing turn, and compare that | 33 mended and 7 spoiled |
| Short turns | Break a tie by fewer than four ids of the turn | 21 mended and 22 spoiled |
| Calls from before an upgrade | Break a tie against a call that is left behind | 18 mended and 4 spoiled, and their own test still fails |
