# Token-in mode keeps a prompt that lacks the tools, or has another effort

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** After one call with `tool_choice: "none"`, the model never saw its tools again. A later `reasoning_effort` was ignored, where the template prints it at the start.

**Cause.** A verified parent was extended whatever settings its prompt had been rendered with.

**Fix.** If the settings differ, the start of the prompt is rendered under the new ones, and the parent is extended only if it starts so. A parent with its own template, documents or truncation is never extended.

**Cost.** Such a change starts a new sample. A parent that is read from the ledger has its request parsed.

**Test.** `tests/engines/test_chat_defaults.py`, `test_a_parent_is_extended_only_if_its_prompt_starts_as_its_childs_would`.
