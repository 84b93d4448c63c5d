# An agent gets round the pinned model and sampling

**Found by** a model testing engines and dialects from outside.

**How it showed.** `lora_path`, `allowed_token_ids`, `bad_words` and `custom_logit_processor` reached the engine, and the span named the pinned model.

**Cause.** The list of settings that a pin drops lacked them.

**Fix.** A pinned model drops `lora_path`. Pinned sampling drops the others, and both engines' other ways to name a logit processor.

**Cost.** It is still a list, so a field that a later engine adds gets through. The span shows it.

**Test.** `tests/habits/test_pins.py`, `test_an_agent_can_pick_no_adapter_and_no_tokens`.
