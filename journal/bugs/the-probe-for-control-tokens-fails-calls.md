# The probe for control tokens fails calls that the server would serve

**Found by** a model testing [that probe](a-file-spells-a-control-token-in-chat-mode.md) on vLLM 0.32.

**How it showed.** 200 `<|endoftext|>` in a context of 4,096 tokens got a false 400. `-Infinity` in `logit_bias`, beside any tag, got a 500.

**Cause.** The probe adds a number of twelve digits to each spelling, and its refusal was passed on. The model's name was read with a parser for strict JSON.

**Fix.** If the probe fails, `/tokenize` renders it, which has no limit on length. It may render otherwise than the chat endpoint, so only what the numbers changed is carried over, with 16 ids on each side to find the place.
If that place is not found just once, the spellings get a zero-width space, as beside an image.
Only a 408, 429 or 503 of the probe ends the call, which the agent tries again. The name is read as the rest of the request is.

**Cost.** Such a call takes another request for one token and two renderings. A prompt that fits only if its text becomes control tokens is refused as too long.

**What failed.** On paper. A shorter number still overfills some context, and may be one that the template writes.

**Test.** In `tests/engines/test_spelled_tokens.py`: `test_a_prompt_that_just_fits_is_served_with_its_text_as_text`, `test_a_request_with_an_infinity_is_served_too` and
`test_a_control_token_stays_text_in_a_full_context_that_only_the_chat_endpoint_renders`.
