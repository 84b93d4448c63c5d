# A reply's only tool call is cut out of its sample

**Found by** a model testing [the cut after a first call](vllms-own-tool-grammar-is-lost.md) on vLLM 0.32.

**How it showed.** Under `parallel_tool_calls: false`, the agent got a call to a tool named `think`, and the sample ended in the thought. Prose that `llama3_json` drops, and a tool named `name`, did the same.

**Cause.** The worker found the call by counting mentions of its name. A mention in markup or in dropped prose passed for the call, and the call for a second one.

**Fix.** The worker reads calls in seven notations. After the thought, the first must be whole, and have the served name and arguments. Another must then begin in the same notation. If anything is unsure, nothing is cut.

**Cost.** A second call in any other notation was trained on again, until such replies were [drawn again](a-call-that-cannot-be-read-is-trained-on.md).

**What failed.** On paper. Blanking `<think>` leaves the dropped prose and the other markup.

**Test.** `tests/engines/test_dropped_calls.py`, `test_a_replys_only_call_is_never_cut`.
