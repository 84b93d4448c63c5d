# Escaped tokens, and those that a template writes only around tools, pass the guard

**Found by** a model testing chat mode from outside, on both engines.

**How it showed.** `\u003cgh_stars>` in an earlier call's arguments became the special token. So did `[TOOL_RESULTS]` in a user's message.

**Cause.** The search undid only the request's own escapes, and only if `<`, `>` or `/` had one, but a template gets arguments decoded. And every tag that a template writes around tools was taken for markup like `<tool_call>`.

**Fix.** Any escaped character of a tag has the request and its arguments decoded for the search. The server is asked which of those tags are special, as for any other tag.

**Test.** `test_a_token_that_is_escaped_in_a_calls_arguments_stays_text` and the next two in `tests/engines/test_spelled_tokens.py`.
