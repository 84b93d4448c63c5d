# A `developer` message moves later system messages to the front

**Found by** a model testing clients from outside, on a real vLLM 0.32.

**How it showed.** In chat mode, three turns with system messages between them made three samples, and the model saw those messages at the start. Token-in mode kept them in place.

**Cause.** If the template lacks the role `developer` and a request has it, vLLM joins all system messages into one.

**Fix.** For a request with a developer message and a later system message, the worker compares the prompts of short conversations. If the server moves them, and the template would not leave them out,
it sends `system` for `developer`. It joins the first ones as vLLM did, so the prompt still extends its parent's. The same three turns are now one sample.

**Cost.** Up to four requests for one token, for each such call that comes while a worker has no answer from the last minute. A body with the word `developer` in quotes is parsed once more.

**What failed.** On paper. Having token-in mode move them too would split its samples. The first fix chained the parts of messages, where vLLM puts a newline between parts and a blank line between messages.

**Test.** `tests/habits/test_system_messages.py`, `test_a_developer_message_moves_no_later_one_that_can_stay_in_its_place`.
