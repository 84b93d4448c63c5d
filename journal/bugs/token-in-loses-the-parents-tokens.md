# In token-in mode a verified call loses its parent's tokens

**Found by** a model testing engines and dialects from outside.

**How it showed.** With `qwen4` and two tool calls a turn, five calls made five samples. With `qwen3`, so did a reply that ended its turn inside `<think>`.

**Cause.** The `renderers` library declined to join them, and the history was rendered afresh. Families that sort results need the ids of the calls, which were
not passed. And it declines a turn that ended in a thought.

**Fix.** The ids are passed. A reply that is declined is joined as if it had been cut before its last token, and what the library adds after the end of that
turn follows the real reply. Other turns that it declines, such as a user's text after results for `gemma4`, are cut from a render of a stand-in history.

**Cost.** None.

**Still open.** A later system message, which `deepseek-v3` moves to the front, has the history rendered afresh. No prompt can both have it there and extend the
parent's tokens.

**Test.** `tests/engines/test_formats.py`, `test_a_family_that_sorts_results_joins_those_of_parallel_calls` and
`test_a_turn_that_ended_inside_a_thought_is_still_extended` and `test_a_family_joins_a_users_text_after_results`.
`test_a_turn_that_the_template_moves_to_the_front_keeps_the_parents_tokens` is expected to fail.
