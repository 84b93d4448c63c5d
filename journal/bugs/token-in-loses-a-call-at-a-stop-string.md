# Token-in mode loses a tool call that a stop string closes

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** With `qwen3.5` and a stop at `</tool_call>`, the agent got the markup as text.

**Cause.** The stop string was cut off before parsing, and only calls in JSON were mended.

**Fix.** If that leaves no call, the reply is parsed with its stop string.

**Cost.** None.

**Test.** `tests/engines/test_chat_defaults.py`, `test_a_stop_string_that_closes_a_call_leaves_it_a_call`.
