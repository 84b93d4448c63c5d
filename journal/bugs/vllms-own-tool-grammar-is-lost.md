# A grammar that vLLM adds by itself is lost

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** With `parallel_tool_calls: false`, a reply went on to a second call after an abort. The agent got only the first, and both were trained on. Token-in mode does so with no abort.

**Cause.** vLLM's chat endpoint makes a grammar of tools for that field, for `--tool-strict-level` and for some parsers. Its text endpoint does not.

**Fix.** In chat mode, a reply with tools goes on with the settings that vLLM's `render` route gives. After an abort on SGLang, whose chat endpoint serves every call, none is dropped.
Token-in mode cuts the tokens after the first call, as a stop string would have, and closes the list of calls and the turn in the next prompt. On vLLM 0.32, two such turns with an abort were one sample with no second call.

In chat mode, vLLM drops later calls from the message alone if its parser has no grammar. The worker reads the served call in the reply's text, and cuts the tokens after it if another begins in the same notation.
Other replies are [cleared or drawn again](a-call-that-cannot-be-read-is-trained-on.md).

**Cost.** In chat mode, an abort inside such a call now starts the reply again. The later calls are generated in vain, and a cut reply has no end token to train on, nor any prose that followed the second call.

**What failed.** On paper. In token-in mode, sending those requests to the chat endpoint would split the samples of every harness that sets the field.
The closing tag as a stop token would also end a thought that mentions it. In chat mode, `parallel_tool_calls: true` would show the dropped calls, but would turn off the grammar of the parsers that have one.
vLLM's route for parsing needs `--enable-scale-out`, and finds no call in the start of a list.
Finding calls in any notation by their names [cut out a reply's only call](a-replys-only-call-is-cut-out.md).
The first cut took a stray closing tag for the end of the first call, so the sample had no call at all. A closing tag now counts only after an opening one.
At first the next prompt lacked the token that ends a turn of calls, which split every sample under `gemma4` (`test_a_cut_reply_gets_the_token_that_ends_a_turn_of_calls`).

**Test.** In `tests/engines/`: `test_a_grammar_that_vllm_adds_by_itself_counts_too`, `test_a_reply_that_may_make_one_call_is_recorded_up_to_the_end_of_its_first` and
`test_a_reply_that_is_cut_after_its_first_call_is_joined_as_one_with_no_other`. For chat mode, `test_dropped_calls.py` and `test_a_chat_reply_that_may_make_one_call_has_none_that_its_agent_lacks`.
