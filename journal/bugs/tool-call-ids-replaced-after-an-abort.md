# After an abort on vLLM a tool call loses the model's id

**Found by** a model testing engines and dialects from outside.

**How it showed.** `functions.bash:0` became `call_<hex>_0`, and Kimi's template names the function only in the id.

**Cause.** vLLM's route for parsing gives random ids, and the worker made up its own. It guarded against this only on SGLang.

**Fix.** Ids that the model wrote are taken from the reply's text. If the text has none, the worker makes them up, unless an earlier reply or one forced call
shows that the server's ids name the function. Then the reply starts again.

**Cost.** One short generation, for a worker that has yet to see a tool call of that server's. No real Kimi was run.

**What failed.** At first the ids had to be shown to mean nothing. A model that spent the forced call's 256 tokens on thinking then had its replies drawn again.

**Test.** `tests/engines/test_continuation.py`, `test_an_id_that_names_its_function_is_kept` and `test_a_model_that_only_thinks_when_it_is_asked_for_a_call_goes_on`.
