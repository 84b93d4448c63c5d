# Another worker splits a sample with an image

**Found by** an outside tester, a model.

**How it showed.** In token-in mode, the first call on a second worker was `reply_rewritten`.

**Cause.** Only one worker's cache had the parent's ids with one placeholder for each image. Any other rendered the history again from its text.

**Fix.** That worker now takes the parent's tokens from the ledger, and [shortens the turns with media](../images.md#token-in-mode). It makes no more requests than before.

**Tests.** `engines/real/test_images.py`, `test_token_in_mode_keeps_one_sample_on_any_worker_whatever_the_text_spells`; `engines/test_shortening.py`.
