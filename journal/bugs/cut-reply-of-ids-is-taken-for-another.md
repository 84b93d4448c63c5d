# A cut reply of ids is taken for another that ends alike (partly open)

**Found by** a model comparing random stories on real processes with the release before.

**How it showed.** A loop cut each reply at an invented observation. After a restore, an unread reply was trained on, or a side thread was left behind as an old agent's.

**Cause.** A reply is known by its end, which a cut one has lost. What is left may end like some other call's, and that match now needs only four ids.

**Fix.** Where the prompt starts with the cut call's prompt, another reply counts in its place only if it accounts for the whole turn. It is open where the prompt's start has changed too, as under a clock.
In 900 stories of all kinds, the release before trained on an unread reply in 35 and dropped a read one in 20. Now it is 16 and 9, but one and six of those are new, four of them with cut replies of ids.

**Cost.** None.

**What failed.** Asking that every short match fill its whole turn was rejected on paper. It would lose the templates that put an empty thought there.

Finding the cut call by the turn that it answered was written, and passes the tests. Of 26,822 fresh stories of ids it mended about 730 and spoiled 20, and it spoiled one of 2,000 on real processes, so it was not kept.
In the spoiled ones that were read, mostly it named the right call, which undid an error that had cancelled another.

**Test.** `tests/core/test_changed_histories.py`, `test_a_cut_reply_of_ids_is_not_taken_for_one_that_it_resembles`. `test_a_cut_reply_of_ids_under_a_clock_brings_back_no_unread_one` and the one after it are expected to fail.
