# The gpt-oss family fails every call

**Found by** a model testing clients from outside, on vLLM 0.32.

**How it showed.** Every call in token-in mode got 502 `wrong_template`.

**Cause.** `renderers` ends a prompt with the header of a thought, and the server ends it before the channel. The library also reads a reply only if its first message has a whole header.

**Fix.** `rendering/harmony.py` takes the channel off each prompt, and gives the parser the start of the header.
On vLLM 0.32 with a scripted model, four turns with two calls gave the agent the same thoughts, answers and calls as chat mode, in one sample where that had four.
A model testing the fix found that a tool whose description was null got a 400, and that a reply cut at `<|end|>` was closed a second time. Both are fixed.

**Cost.** None. As in other families, a call that is malformed or cut off reaches the agent as text, where vLLM serves it as a call.

**What failed.** At first `/tokenize` rendered the first prompt, as for other families. It uses the chat template, which vLLM's chat endpoint does not for this model, and which skips a second system message.
A model testing the fix found that. The library now renders every prompt of this family. Five prompts had the ids of vLLM 0.32's chat endpoint. A tool's result has its recipient before its channel, where that release has it after.

**Test.** `tests/engines/test_harmony.py`.
