# After a restore, a reply that recurs is taken for another call's (open)

**Found by** a model comparing random stories on real processes with the release before.

**How it showed.** Of 2,000 stories, that release dropped a read reply in 56 and trained on an unread one in 67. Now it is 29 and 23, but 12 of those are new. Six of the 12 are [cut replies of ids](cut-reply-of-ids-is-taken-for-another.md). The rest are the first three kinds here.

| Kind | Cause | Test, which is expected to fail |
| --- | --- | --- |
| A reply in messages is cut to equal an unread one | Only the unread call gave it as it is quoted | `test_a_reply_that_is_cut_to_equal_an_unread_one_is_trained_on_in_its_place` |
| A side thread's window recurs with its results | A discarded call's history ends so too, and fits better behind a worked example | `test_a_side_thread_whose_window_recurs_with_its_results_is_not_taken_for_an_old_agent` |
| Each prompt of ids ends in a turn that the loop does not keep | Equal replies are told apart by the end of their prompts, which no later prompt has | The two with `closing` in `tests/core/test_recurring_ids.py` |
| A window's turns have fewer than 8 ids | The end of a prompt then reaches into the reply that the window dropped. No fix was tried | `test_a_window_with_short_results_loses_no_reply`, in that file |
| The calls of ids are from before an upgrade | They do not record the turn that they answered. Six of 1,000 stories that were upgraded before their restore went wrong in a way that neither release does alone | `test_a_window_from_before_an_upgrade_brings_back_no_unread_reply`, in that file |
| A restored agent cuts its reply to equal the discarded one, and gets 410 | An old agent sends the very same, so no fix is possible. Each release did so in 3 of 600 other stories | `test_and_one_that_was_cut_to_equal_it_in_a_history_with_no_other_change` |

The other tests are in `tests/core/test_changed_histories.py`.

**Fix.** None was tried for the first five. Each needs another ranking of equal replies, and each earlier change to that mended some stories and broke others.
