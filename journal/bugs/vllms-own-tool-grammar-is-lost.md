# A grammar that vLLM adds by itself is lost

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** With `parallel_tool_calls: false`, a reply went on to a second call after an abort. The agent got only the first, and both were trained on. Token-in mode does so with no abort.

**Cause.** vLLM's chat endpoint makes a grammar of tools for that field, for `--tool-strict-level` and for some parsers. Its text endpoint does not.

**Fix.** In chat mode, a reply with tools goes on with the settings that vLLM's `render` route gives. After an abort on SGLang, whose chat endpoint serves every call, none is dropped.
Token-in mode cuts the tokens after the first call, as a stop string would have, and closes the list of calls and the turn in the next prompt. On vLLM 0.32, two such turns with an abort were one sample with no second call.

Still open: in chat mode, vLLM drops later calls from the message alone if its parser has no grammar, as `pythonic` has none. That was read, and not run.

**Cost.** In chat mode, an abort inside such a call now starts the reply again. In token-in mode the later calls are generated in vain, and a cut reply has no end token to train on.

**What failed.** On paper. In token-in mode, sending those requests to the chat endpoint would split the samples of every harness that sets the field.
The closing tag as a stop token would also end a thought that mentions it. In chat mode the worker has no parser to place the cut.
The first cut took a stray closing tag for the end of the first call, so the sample had no call at all. A closing tag now counts only after an opening one.

**Test.** In `tests/engines/`: `test_a_grammar_that_vllm_adds_by_itself_counts_too`, `test_a_reply_that_may_make_one_call_is_recorded_up_to_the_end_of_its_first` and
`test_a_reply_that_is_cut_after_its_first_call_is_joined_as_one_with_no_other`. Expected to fail on vLLM: `test_a_chat_reply_that_may_make_one_call_has_none_that_its_agent_lacks`.
