# Token-in mode puts newlines between a message's parts

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** Qwen3.5's template joins them with nothing, so later turns were spelled otherwise than in chat mode.

**Cause.** The probe of the server's template had no message of several parts.

**Fix.** It has one when a new turn does.

**Cost.** Where the two differ, the server renders that call's history.

**Test.** `tests/engines/test_chat_defaults.py`, `test_a_messages_parts_are_joined_as_the_servers_template_joins_them`.
