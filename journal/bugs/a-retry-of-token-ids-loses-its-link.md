# A retry of token ids loses its link, and is generated again

**How it showed.** A snapshot dropped a call of token ids. Another branch from its parent was answered, and the retry was then `unresolved` and adopted nothing.

**Cause.** Such a prompt may hold that later reply, pruned. And a row is a difference from its parent's, so only a call with the same link can adopt it.

**Fix.** An equal `Idempotency-Key` proves that the prompt is older than that reply, so the retry keeps its first try's link.

**Still open.** With no key, the second request may be another client's, and its link must stay `unresolved`. Adopting would then need the row packed again, which was not built.

**Test.** `test_a_retry_of_token_ids_adopts_though_another_branch_was_answered_meanwhile` in `tests/core/test_adoption.py`, and `test_a_retry_of_ids_keeps_its_link_just_if_its_key_shows_it_to_be_older_than_another_branch` in `tests/core/test_links.py`.
