# A cut reply of ids is taken for another that ends alike (partly open)

**Found by** a model comparing random stories on real processes with the release before.

**How it showed.** A loop cut each reply at an invented observation. After a restore, an unread reply was trained on, or a side thread was left behind as an old agent's.

**Cause.** A reply is known by its end, which a cut one has lost. What is left may end like some other call's, and that match now needs only four ids.

**Fix.** Where the prompt starts with the cut call's prompt, another reply counts in its place only if it accounts for the whole turn.
Where the start has changed too, as under a clock, the cut call is found by the turn that it answered. It wins unless a reply that is there fits that turn about as well, or lies in a later turn.

In 13,405 fresh stories of ids, the second rule took unread replies that were trained on from 550 to 424, old agents that were trained on from 703 to 654, and dropped replies from 523 to 323.
Wrong links stayed at 40. Of 13,282 stories that keep their whole history, none got worse.

**Cost.** The second rule mended 367 of those stories and made 8 worse. An earlier comparison had about 730 and 20, and one worse of 2,000 on real processes. It is kept because the old bug was worse.
In most of the spoiled ones that were read, it named the right call, which undid an error that had cancelled another. In others it names an earlier call that answered an equal turn.
Each prompt with a changed history is searched up to 33 more times. A shard's list of replies has one more field, which is not stored.

**Still open** where the turn before the reply is pruned or recurs. That includes a reply that is too short to find once its reasoning is dropped, which was not misjudged before.

**What failed.** Asking that every short match fill its whole turn was rejected on paper. It would lose the templates that put an empty thought there.

At first the second rule had an unread reply trained on in two loops that cut nothing, as a model testing it from outside found. In Llama 3's template, a user's turn opens with the same last two ids as the model's.
And a turn that the harness wrote passed for the reply if every result ended in one reminder. For a call that may be unread, the rule now asks for the longest header that recurs, of up to four ids, and for agreement back to the model's previous turn.
`test_a_turn_that_a_restored_agent_adds_does_not_pass_for_a_cut_reply` and `test_nor_does_a_turn_that_the_harness_wrote_behind_the_same_reminder` show these.

**Test.** `tests/core/test_changed_histories.py`, `test_a_cut_reply_of_ids_is_not_taken_for_one_that_it_resembles`, `test_a_cut_reply_of_ids_under_a_clock_brings_back_no_unread_one` and the one after it.
`test_a_window_of_ids_whose_result_recurs_loses_no_short_reply` is expected to fail.
