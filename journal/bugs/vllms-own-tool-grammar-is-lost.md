# A grammar that vLLM adds by itself is lost

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** With `parallel_tool_calls: false`, a reply went on to a second call after an abort. The agent got only the first, and both were trained on. Token-in mode does so with no abort.

**Cause.** vLLM's chat endpoint makes a grammar of tools for that field, for `--tool-strict-level` and for some parsers. Its text endpoint does not.

**Fix.** In chat mode, a reply with tools goes on with the settings that vLLM's `render` route gives. Token-in mode is open.

**Cost.** An abort inside such a call now starts the reply again.

**What failed.** On paper. In token-in mode, sending those requests to the chat endpoint would split the samples of every harness that sets the field.

**Test.** `tests/engines/test_hard_continuations.py`, `test_a_grammar_that_vllm_adds_by_itself_counts_too`. Expected to fail: `tests/engines/test_chat_defaults.py`, `test_a_reply_is_held_to_one_call_as_vllms_chat_endpoint_holds_it`.
