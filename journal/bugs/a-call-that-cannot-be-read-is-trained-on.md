# A dropped call that the worker cannot read is trained on

**Found by** models testing [the cut after a first call](vllms-own-tool-grammar-is-lost.md) on vLLM 0.32.

**How it showed.** Under `parallel_tool_calls: false`, the agent got one call and the sample had two, if they were in Gemma's or another unknown notation, had their arguments first, or came through a gateway without `/detokenize`.
Where a cut was made, the agent could get prose that came after it.

**Cause.** A reply was left whole unless a second call was proven, so every gap in the worker's reading gave a wrong sample.

**Fix.** Now a reply is left whole only if its text shows that there is no second call. In an unknown notation, that means that no word follows the served call but for the message's prose and the words of the markup that opened it.
A reply that is neither cleared nor cut is drawn again with parallel calls allowed. vLLM then drops nothing, and the worker cuts that reply or serves all its calls. A reply that went on after an abort has all its calls already.
The text is read from the logprobs, a cut takes the later prose out of the message too, and the worker reads Gemma's calls and JSON in any order.

One and two random calls were written with each distinct form of calls among TRL's chat templates, up to 200 times each. No pair was cleared, and one single call, in one template, would have been drawn again.
On vLLM 0.32 with the grammar off and no `/detokenize`, two calls in DeepSeek's notation gave the agent and the sample both, and single calls had no restart. With the grammar on, nothing changed.

**Cost.** In a notation that cannot be cut, a reply with several calls takes a second generation, so such replies are rarer than under the policy, and an agent that asked for one call can get several.
A reply with one call no longer takes a request to `/detokenize`.

The test of words is no proof. It would clear a second call to a tool that was not offered, if the name and arguments had only words of the markup, or if the token limit ended the reply.

**What failed.** On paper. Always allowing parallel calls would turn off vLLM's grammar, which gives most models exactly one call and an end token. A failure in place of the second draw would recur for ever at temperature 0.

**Test.** `tests/engines/test_dropped_calls.py`, from `test_a_second_call_with_no_tags_is_cut_off_whatever_is_between` on.
