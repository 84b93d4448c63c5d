# A call that goes on from an edited reply is verified to the call before that

**Found by** models testing engines and checkpoints from outside.

**How it showed.** A loop left the end token off a reply, and its next prompt of ids was `verified` to the grandparent. After a restore the reply that
it had used was dropped. In chat the same came of a trimmed reply sent as a prefill, if the restore had left that reply unconfirmed.

**Cause.** The search of a prompt of ids ignored a call whose prompt matched and whose reply did not. The check of a prefill was skipped for a parent
with no child, and a restore counts neither unconfirmed nor discarded children.

**Fix.** Both are now `unresolved`. The check of a prefill runs for every parent that came from a checkpoint, and looks at discarded calls too.

A loop that prunes results from its ids had every call verified to its first, so a restore dropped them all as siblings. Such a prompt has the end of a
later reply in it, and is now `unresolved` too.

**Cost.** A loop that throws a reply away and appends a correction to the same prompt of ids gets an unresolved link, since nothing tells that from an
edit.

**Test.** `tests/core/test_quotes.py`, `test_ids_that_go_on_from_an_edited_reply_are_not_verified_to_the_call_before` and
`test_a_trimmed_reply_is_not_taken_for_a_prefill_after_a_restore`.
