# A spelled token beside an image ends token-in mode

**Found by** an outside tester, a model.

**How it showed.** After one such turn, five turns gave five samples.

**Cause.** A call's ids went only with a body that ended as the client's did, to keep them from its probes. The invisible mark changed that ending.

**Fix.** The ids are worked out from the marked body, and only once the probes are over.

**Tests.** `engines/real/test_images.py`, `test_token_in_mode_keeps_one_sample_on_any_worker_whatever_the_text_spells`.
