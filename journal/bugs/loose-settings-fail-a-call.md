# A loosely typed or null setting gets a 500, or a 400 from SGLang

**Found by** a model testing bad input and limits from outside.

**How it showed.** `"min_tokens": "3"` failed only long replies. `"stop_token_ids": 2` got a 500 in token-in mode. A null `parallel_tool_calls` in a Responses request got a 400 on SGLang.

**Cause.** The worker did sums with values that only the engine had checked, and a translation copied nulls.

**Fix.** A reply with such a value is not made in pieces. Token-in mode answers 400. Translations drop nulls.

**Test.** `tests/engines/test_safe_breaks.py`, `test_a_setting_that_only_the_engine_can_read_gets_no_break`; `tests/engines/test_chat_defaults.py`; `tests/wire/test_translation.py`.
