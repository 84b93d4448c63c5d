# Control tokens of other shapes pass the guard

**Found by** a model testing clients from outside, on vLLM 0.32.

**How it showed.** In chat mode, a tool's output that spelled MiniMax-M2's `[e~[` and `]~b]` ended its turn and opened a system turn. GLM's `[gMASK]` became a token too.

**Cause.** [The guard](a-file-spells-a-control-token-in-chat-mode.md) knew tags in angle brackets, and capitals in square ones. It also rendered no system message, so it never saw Mistral's `[SYSTEM_PROMPT]`.

**Fix.** It knows those shapes, and learns from a system message too. The tool that it renders has a description, which some templates demand.

**Cost.** One more search of each request that has no tag, and two more questions a minute. A family with yet another shape needs its pattern added.

**What failed.** On paper. Learning the shapes from the server's ids would ask questions for every model, even if no request ever had a tag.

**Test.** `tests/engines/test_spelled_tokens.py`, `test_a_control_token_of_another_shape_stays_text_too`.
