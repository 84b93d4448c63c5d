# A pinned `max_tokens` refuses prompts that fit

**Found by** a model testing engines and dialects from outside.

**How it showed.** With 8,192 pinned and a context of 32,768, a prompt of 25,009 tokens with no limit of its own got the engine's 400.

**Cause.** The ceiling was sent as the limit, and engines refuse a limit that the context has no room for.

**Fix.** After a 400 for a request with no limit of its own, the worker asks for one token to learn the prompt's length, and sends what room is left if that is
less than the pin. It never drops the limit, since an agent can cause a 400 at will.

**Cost.** Such a call takes three requests to the engine.

**Test.** `tests/engines/test_continuation.py`, `test_a_pinned_limit_is_lowered_to_what_the_context_has_room_for`.
