# With SGLang's strict thinking, a saved reply cannot end

**Found by** a model testing the engines and dialects from outside.

**How it showed.** A reply of 21 tokens ran on to its limit of 60, all trained on. A thinking budget of 12 gave a thought of 16.

**Cause.** SGLang begins each request inside the thought, with a new budget, and masks the end tokens until it is closed. The trial before a break passed whatever it did not know to be unsafe.

**Fix.** Strict thinking counts as a grammar, and `custom_params` as a setting with a memory. [Only known fields and parsers get a break](../safe-breaks.md).

**Cost.** In chat mode such a server's replies are not saved, and start again after an abort.

**Test.** `tests/engines/test_safe_breaks.py`, `test_only_what_is_known_to_be_safe_gets_a_break`.
