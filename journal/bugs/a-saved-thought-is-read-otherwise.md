# On SGLang, a saved reply's thought is served as its answer

**Found by** a model testing the engines and dialects from outside.

**How it showed.** An empty thought's `</think>` reached the agent. With `force_nonempty_content` the whole thought did.

**Cause.** The worker took the first way of parsing that gave the first piece's reasoning. If that was blank, the wrong way fitted too.

**Fix.** Whether the chat endpoint began inside a thought is read from all of the first piece's message, and where that cannot show it, from the prompt's end. Parsers that show special tokens or fill an empty content are listed as such.

**Cost.** A reply under a parser that is not listed is not saved in chat mode, and starts again after an abort.

**Test.** `tests/engines/test_safe_breaks.py`, `test_a_thought_is_told_from_its_answer_wherever_the_reply_is_cut`. `real/test_cuts.py` does that for every listed parser.
