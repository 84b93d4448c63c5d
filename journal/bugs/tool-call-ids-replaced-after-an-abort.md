# After an abort on vLLM a tool call loses the model's id

**Found by** a model testing engines and dialects from outside.

**How it showed.** `functions.bash:0` became `call_<hex>_0`, and Kimi's template names the function only in the id.

**Cause.** vLLM's route for parsing gives random ids, and the worker made up its own. It guarded against this only on SGLang.

**Fix.** Ids that the model wrote are taken from the reply's text. The worker makes up ids only for a server whose own are known to mean nothing, from an
earlier reply or from one forced call. Otherwise the reply starts again.

**Cost.** One short generation, for a worker that has yet to see a tool call of that server's. No real Kimi was run.

**What failed.** A model could spend the forced call's 256 tokens on thinking, and its reply was then drawn again. That call now turns thinking off. Making up ids
whenever nothing is known was tried too, and gave wrong ones where the text lacks them.

**Test.** `tests/engines/test_continuation.py`, `test_an_id_that_names_its_function_is_kept` and `test_a_model_that_would_think_before_a_forced_call_goes_on`.
