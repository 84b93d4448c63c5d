# A cut reply of ids is taken for another that ends alike (partly open)

**Found by** a model comparing random stories on real processes with the release before.

**How it showed.** A loop cut each reply at an invented observation. After a restore, an unread reply was trained on, or a side thread was left behind as an old agent's.

**Cause.** A reply is known by its end, which a cut one has lost. What is left may end like some other call's, and that match now needs only four ids.

**Fix.** Where the prompt starts with the cut call's prompt, another reply counts in its place only if it accounts for the whole turn. It is open where the prompt's start has changed too, as under a clock.
In 900 stories of all kinds, the release before trained on an unread reply in 35 and dropped a read one in 20. Now it is 16 and 9, but one and six of those are new, four of them with cut replies of ids.

**Cost.** None.

**What failed.** Asking that every short match fill its whole turn was rejected on paper. It would lose the templates that put an empty thought there.

Finding the cut call by the turn that it answered was written, and passes the tests. Of 26,822 fresh stories of ids it mended about 730 and spoiled 20, and it spoiled one of 2,000 on real processes.
In the spoiled ones that were read, mostly it named the right call, which undid an error that had cancelled another.

It was tried again, and undone once a model testing it from outside had found that it harms loops that keep their replies whole. A turn that a restored agent added, or that its harness wrote, passed for the unread reply.
In 1,500 such stories on real processes, those that trained on an unread reply rose from 123 to 218. Asking for a longer header, and for agreement back to the model's previous turn, left 173, or 149 with one more check of the header.
Asking for a whole turn behind a header that recurs left 128, with nine stories worse than before, eight of them after a compaction. That form still mended 342 of 13,405 stories of all kinds, and made 9 worse.
`test_a_turn_that_a_restored_agent_adds_does_not_pass_for_a_cut_reply`, the other tests of added turns beside it, and `test_a_window_of_ids_whose_result_recurs_loses_no_short_reply` keep what it broke.

**Test.** `tests/core/test_changed_histories.py`, `test_a_cut_reply_of_ids_is_not_taken_for_one_that_it_resembles`. `test_a_cut_reply_of_ids_under_a_clock_brings_back_no_unread_one` and the one after it are expected to fail.
