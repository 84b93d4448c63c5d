# Joined messages that have parts run together

**Found by** a model testing clients from outside, on vLLM 0.32 with Qwen3.8's template.

**How it showed.** `instructions` and a developer message of two parts reached the model with nothing between them.

**Cause.** The worker chained the messages' parts, and that template prints parts back to back.

**Fix.** The last text of one message and the first of the next become one part, with a blank line between them.

**Cost.** Such a rollout that lives through the upgrade starts a new sample.

**What failed.** Nothing.

**Test.** `tests/habits/test_system_messages.py`, `test_messages_with_parts_are_joined_by_a_blank_line_too`.
