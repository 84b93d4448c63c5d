# On vLLM, a saved reply's text is cut at a stop string that had passed

**Found by** a model testing streamed saves on the real engines, from outside.

**How it showed.** With `min_tokens`, the agent lacked text that was trained on.

**Cause.** Release 0.36's route for parsing cuts at the stop itself, and the worker cut once more.

**Fix.** It cuts only if the text has more stop strings than the engine kept.

**Test.** `tests/engines/test_continuation.py`, `test_text_that_vllms_parser_has_cut_is_not_cut_again_at_an_earlier_stop`.
