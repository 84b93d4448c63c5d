# In token-in mode a verified call loses its parent's tokens

**Found by** a model testing engines and dialects from outside.

**How it showed.** With `qwen4` and two tool calls a turn, five calls made five samples. With `qwen3`, so did a reply that ended its turn inside `<think>`.

**Cause.** The `renderers` library declined to join them, and the history was rendered afresh. Families that sort results need the ids of the calls, which were
not passed. And it declines a turn that ended in a thought.

**Fix.** The ids are passed. A reply that is declined is joined as if it had been cut before its last token, and what the library adds after the end of that
turn follows the real reply.

**Cost.** None. A turn that the template itself would move, such as a later system message for `deepseek-v3`, still has the history rendered afresh.

**Test.** `tests/engines/test_formats.py`, `test_a_family_that_sorts_results_joins_those_of_parallel_calls` and
`test_a_turn_that_ended_inside_a_thought_is_still_extended`.
