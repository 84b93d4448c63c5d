# On vLLM, a reply in pieces runs past a stop string that is a special token

**Found by** a model testing streamed saves on the real engines, from outside.

**How it showed.** With `stop=["</think>"]`, special tags and no tools, the answer after the stop was trained on.

**Cause.** A reasoning parser has the chat endpoint keep special tokens in the text. The rest went to the text endpoint, which has no parser.

**Fix.** The rest gets the settings that vLLM's route for rendering shows for the request. A grammar that it shows counts too.

**Cost.** One more question for each reply that goes on.

**Test.** `tests/engines/test_safe_breaks.py`, `test_the_rest_has_the_special_tokens_that_vllms_parser_asks_for`.
