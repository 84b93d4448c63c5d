# A loop of ids that drops earlier reasoning trains on an unread reply

**Found by** a model testing the fix for replies that end alike.

**How it showed.** Its replies were tool calls with the same last 12 ids, and none was whole in a later prompt. After a restore, the unread one was trained on.

**Cause.** With no whole reply to go by, the latest that ends alike was taken for the one that the prompt has. A reply with under 12 ids after its reasoning was not found at all,
and neither was a call's prompt once the template had dropped its opener.

**Fix.** A mark has digests of its reply from the end back, of its prompt less the opener, and of the turn that it answered, with that turn's last ids. Each candidate's line of ancestors is laid
against the prompt, and the one that agrees with the most wins (`wire/fingerprints/changed_ids.py`). Of 3,000 random loops that prune, slide a window or drop reasoning, with replies that often recur,
881 got a wrong verdict before and 13 after. Those that are left all both slide a window and prune or have a clock: see [the window](window-with-recurring-replies-is-judged-wrongly.md).

**Cost.** Up to about 300 bytes for each call of token ids, and one more pass of BLAKE3 over its prompt. Calls from before an upgrade have none of these digests: in 2 of 900 stories
that were upgraded before their restore, a read reply was dropped that either release alone keeps.

**What failed.** Counting the endings in the prompt takes a window that has just filled for a lost reply, so it now only breaks a tie, and only after a restore. Comparing two lines turn by turn, with the
first difference deciding, was rejected on paper: a reply with no reasoning at all would beat an equal later one. A tester then showed that a cut reply was taken for any other
that ends like it. So in the place where a known prompt's reply belongs, another counts only if it accounts for all of that turn.

**Test.** `tests/core/test_changed_histories.py`, `test_ids_with_no_reasoning_lose_just_the_unread_replies`.
