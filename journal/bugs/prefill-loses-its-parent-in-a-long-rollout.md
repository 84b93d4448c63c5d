# In a long rollout, a prefill loses its parent

**Found by** a model testing the core from outside.

**How it showed.** Past about 2,000 calls, a restored agent's rerun with a prefill was `unresolved`, and its unread sibling was trained on.

**Cause.** Such calls kept none of their steps, and any sibling with none was taken for an answer to the same turns.

**Fix.** Every call keeps its last two steps.

**Cost.** Ten bytes for each such call.

**Test.** `tests/core/test_quotes.py`, `test_a_prefill_keeps_its_parent_in_a_rollout_too_long_for_its_links_to_be_explained`.
