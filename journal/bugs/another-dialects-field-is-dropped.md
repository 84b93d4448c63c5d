# A field in another dialect's shape is dropped in silence

**Found by** a model testing the dialects from outside.

**How it showed.** OpenAI's tools at `/v1/messages`, and `messages` beside `instructions` at `/v1/responses`, got 200. The model saw neither.

**Cause.** An unknown type of tool passes for one that the provider runs, and `instructions` alone make a prompt.

**Fix.** Both get a 400 that names the field.

**Test.** `test_what_cannot_be_recorded_is_refused` in `tests/wire/test_translation.py`.
