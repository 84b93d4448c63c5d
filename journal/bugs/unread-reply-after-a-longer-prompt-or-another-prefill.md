# An unread reply is trained on after a longer first prompt or another prefill

**Found by** a model testing the core from outside.

**How it showed.** The restored agent's first prompt of ids was 16 ids longer than the one whose reply it never read. Or it sent the same turns with another prefill.

**Cause.** A longer prompt might have had that reply with an edit, and so might any prefill.

**Fix.** While only first prompts have been answered, one that has neither a reply's end nor the end of their turns quotes none. A prefill spares a reply only if the two begin alike.

**Cost.** A loop of ids that makes one new prompt for each step now loses its first step, if the checkpoint has no other.

**Test.** `tests/core/test_changed_histories.py`, `test_a_much_longer_first_prompt_of_ids_leaves_the_first_behind_too` and `test_so_does_another_prefill_unless_it_begins_like_the_reply`.
