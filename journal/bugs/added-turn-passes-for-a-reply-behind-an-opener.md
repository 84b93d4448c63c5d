# An added turn passes for an unread reply of ids (partly open)

**Found by** a model testing recent fixes from outside.

**How it showed.** A loop of ids never read its last reply, was restored, and added a user turn. The unread reply was trained on, if the template ends prompts in `<think>` or has no header, or if the reply was the first.

**Cause.** A call whose reply is not found is known by its prompt less the last four ids. Those can include the role, so any further turn passed for the reply.

**Fix.** `wire/fingerprints/id_turns.py` rebuilds the end of the call's prompt from the end of the new one, checks that by its digest, and so finds the very id at which the two part. What follows is another's turn if it has too few end tokens for
a reply and its answer. Where only the model's turns have an end token, it must have none, and begin as such a turn has. The request then goes on from whatever that call did. A first reply that ends like its task is no longer found in the task.

In 9,000 stories of 12 shapes of template, those that trained on an unread reply fell from 1,118 to 358, and those that dropped a read one from 226 to 175. None got worse in either.

**Cost.** Up to five more hashes of a prompt that has a call's turns and not its reply. In 9,000 stories that were made to mislead the rule, with no end tokens or with examples that keep their reasoning, 3 got an unread reply and 2 lost a side call, where
about 520 and 50 were mended.

**What failed.** Going by the ids that past turns keep, alone, dropped read replies if an example has `<think>`. Going by a first id that the prompt has had before did so in loops that strip the end token.

**Still open** for a first reply if two turns are added, or if it ended at a limit or a stop string, since nothing then shows which id is the role.

**Test.** `tests/core/test_id_turns.py`, in which `test_nor_do_two_after_a_first_reply` is expected to fail, and `test_nor_for_a_reply_behind_an_opener` in `tests/core/test_changed_histories.py`.
