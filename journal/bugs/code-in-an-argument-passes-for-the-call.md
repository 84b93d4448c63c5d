# Code in an argument passes for the call that has it

**Found by** a model testing [the reading of calls](a-replys-only-call-is-cut-out.md) on a real vLLM.

**How it showed.** Under `parallel_tool_calls: false`, a reply's only call had `arguments` before `name`, and code like `[bash(command), f(y)]`. Its sample ended inside that string.
Replies with two calls were left whole if their JSON began with `"type": "function"` or with the arguments.

**Cause.** JSON was read only as a name and then arguments. Any other call fell through to Python's notation, which compared only the arguments' keys, and so matched the code.

**Fix.** A call in Python's notation must have as many opening brackets in its arguments as the served ones have. Code inside an argument has fewer. A JSON call is decoded whole, so its keys may have any order.

**Cost.** A call in Python's notation that spells a bracket as an escape, or has a tuple, cannot be cut.

**Test.** `tests/engines/test_dropped_calls.py`, from `test_code_in_an_argument_is_not_taken_for_the_call_that_has_it` on.
