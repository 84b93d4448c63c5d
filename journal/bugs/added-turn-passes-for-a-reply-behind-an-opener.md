# An added turn passes for an unread reply behind an opener (open)

**Found by** a model testing recent fixes from outside.

**How it showed.** A loop of ids ended each prompt in `<think>`, and dropped the reasoning from past turns. It never read its last reply, was restored, and added a user turn. The unread reply was trained on.

**Cause.** Such a call is known by its prompt less the last four ids. With an opener, those include the role, so any further turn passes for the reply.

**Fix.** None was tried, for lack of time to test one. The id after that part could be required to be the role that ends the new prompt, for a call from a checkpoint that has no child.

**Test.** `tests/core/test_changed_histories.py`, `test_nor_for_a_reply_behind_an_opener`, is expected to fail. So is `test_nor_for_a_first_reply_under_a_clock`: with no opener, the same happens to a first reply if the start of the prompt has changed.
