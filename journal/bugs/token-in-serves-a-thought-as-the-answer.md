# Token-in mode serves gpt-oss's thought as its answer

**Found by** a model testing clients from outside, on vLLM 0.32.

**How it showed.** With the model's folder as `tokenizer`, each reply ended with its thought, and the agent got that as the content.

**Cause.** The `template` renderer stops at the token that ends a past reply. In this format that token also ends a thought.

**Fix.** Such a template is refused at the start, with the advice to name the family, which [now works](the-gpt-oss-family-fails-every-call.md).
Among TRL's chat templates, this refuses those of gpt-oss and Inkling.

**Cost.** Such a cluster no longer starts until its `renderer` is named.

**Test.** `tests/engines/test_harmony.py`, `test_a_template_that_would_stop_each_reply_after_its_thought_is_refused`.
