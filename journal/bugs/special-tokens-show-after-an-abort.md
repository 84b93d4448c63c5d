# Special tokens show after an abort

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** A reply to a request with no tools showed `<|im_start|>` only if it had been aborted.

**Cause.** vLLM's route for parsing keeps special tokens if the server has any parser.

**Fix.** A plain reply in which that route finds nothing keeps the engine's own text.

**Cost.** None.

**Test.** `tests/engines/test_continuation.py`, `test_plain_text_shows_no_special_token_that_vllms_parser_would`.
