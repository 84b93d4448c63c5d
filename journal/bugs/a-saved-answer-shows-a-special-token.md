# On vLLM, a saved reply's text has a special token that the unsaved one lacks

**Found by** a model reading vLLM's route for parsing.

**How it showed.** Under a reasoning parser, a special token that the model wrote in its answer reached the agent as text.

**Cause.** That route shows its parser every special token. Only replies with no thought were corrected.

**Fix.** If such a token is left in the message, and the chat endpoint would have hidden it, the reply is parsed again without it.

**What failed.** Asking that route for the text with no request, to learn which tokens are special: vLLM refuses that if it has a parser. Each is now generated once.

**Test.** `tests/engines/test_continuation.py`, `test_nor_does_the_answer_after_a_thought`, and `real/test_cuts.py`.
