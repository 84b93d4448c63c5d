# An abort gives the agent a call that it did not allow

**Found by** a model testing clients from outside, on vLLM 0.32 with gpt-oss's format.

**How it showed.** Under `tool_choice: "none"`, or with no tools, a reply had `tool_calls` only if it had been aborted.

**Cause.** vLLM's route for parsing always gives that format's calls, and leaves it to the caller to drop them.

**Fix.** The worker drops them unless the request may call, as the chat endpoint does.

**Cost.** None.

**Test.** `tests/engines/test_hard_continuations.py`, `test_an_abort_gives_no_call_to_an_agent_that_allowed_none`.
